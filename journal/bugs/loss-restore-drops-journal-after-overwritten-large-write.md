# A restore of the catalog dropped flushed writes after an overwritten large one

**Cause.** A journal has only the names of a large write's chunks. One that is overwritten before its fold reaches no root, so `gc` frees it
even if a snapshot keeps the disk. Recovery from a backup took any lost name for a write newer than the backup, and silently ended the journal there.

**Fix.** Recovery passes over a lost entry that later ones overwrite in full. A backup's journal ends at the last point at which every byte is known.

**Test.** [The case](../../cases/disks/loss-restore-drops-journal-after-overwritten-large-write.py).

**Left.** If a collected write was overwritten only in part, the disk still goes back to just before it, as if the rest of its journal had been deleted.
