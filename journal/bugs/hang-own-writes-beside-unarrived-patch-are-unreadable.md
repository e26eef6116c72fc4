# A guest's own write could not be read beside a patch that had not come

Found by a tester, a model. With the source down, a read of a flushed write waited for it, if the source had written elsewhere in the same 4 MiB.

**Cause.** A fold put the write into its leaf, since no older patch lay over its blocks. But reading a leaf takes every patch that touches its span.

**Fix.** While a disk is arriving, a patch stays one if an older patch that stays touches any of its spans. Reads then find it [by itself](hang-own-writes-unreadable-while-source-is-down.md).

**Rejected, unbuilt.** Having a read pass over patches that miss its range. Its leaf would be right for that range alone, and so could not be cached.

**Test.** The case of this name.

**Cost.** Such writes stay in patches until the disk has arrived. Beyond 60,000 patches a fold pushes them down all the same.
