# A restored hold stopped collection

Found by a tester (a model) of restores. The backup was taken while an idle disk had the hold of its large writes, but no segment.

**Cause.** Only a disk's holder or a segment's nodes ended such a hold, and the restored disk had neither.

**Fix.** Large writes [open no hold](../one-path-for-writes.md). A restore drops one that a backup of 0.8.0 has without a segment.

**Test.** [The case](../../cases/storage/promise-restored-idle-hold-blocks-collection.py).
