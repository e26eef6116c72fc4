# A hole over compacted blocks never filled

Found by a tester (a model) of the link. The source returned whole, and one block read as `EIO` for good.

**Cause.** A fold had cut the block afresh, under the range of a patch that never came. The origin named that chunk, which only this site had, and a later fold unpinned it.

**Fix.** An origin [pins the data](../needs.md#what-a-hole-keeps) under each missing patch. Turning compaction off for arriving disks was considered, but it would mend only one of the ways in which a fold cuts old blocks afresh.

**Test.** `cases/moves/loss-hole-over-compacted-blocks-never-fills.py`.

**Cost.** That data stays until the holes are closed, even if it is overwritten.
