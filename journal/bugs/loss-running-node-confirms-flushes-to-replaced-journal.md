# A running node confirmed flushes to a journal file that had been replaced

A tester (a model) renamed an earlier copy of a node's segments into their place, as `rsync` does. After a power cut 200 of 300 flushed blocks were gone, and the site had been healthy throughout.

**Cause.** The node went on writing to the file that it had open, which no longer had a name. It vouched for a segment if any file had that path.

**Fix.** A segment whose path no longer names its open file takes no flush and is not vouched for. Its writer moves to a new segment. That costs two `stat` calls for each flush, which were not timed.
The first fix looked only for a file with no name, and a model that read it pointed out that this misses a folder that was moved aside.
A file that is overwritten in place, or one that a node with too many segments opens for each use, is not noticed in this way.

**Test.** The case of this name.

<!-- area: disks -->
