# A fold skipped the lost chunks of a large write

Found by a tester (a model) of storage and live disks. Two nodes came back empty under a running host. The next snapshot was confirmed, and could not be read.

**Cause.** The fold took the chunks for stored, and asked only whether their hold had moved. No survey saw chunks that only a journal named.

**Fix.** Large writes are [journalled whole](../one-path-for-writes.md), which has the cost. A fold stores all of its chunks.

**Test.** [The case](../../cases/disks/loss-snapshot-skips-large-write-whose-chunks-are-gone.py).
