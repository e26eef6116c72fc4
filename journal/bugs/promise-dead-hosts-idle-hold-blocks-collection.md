# A dead host's hold stopped collection

Found by a tester (a model) of storage and live disks. The host died just after an idle disk had given up its segment, and nothing stored later was freed.

**Cause.** The hold of the disk's large writes outlived the segment, and only a segment's nodes moved such a hold on.

**Fix.** Large writes are [journalled whole](../one-path-for-writes.md), which has the cost. They open no hold, and one that 0.8.0 left ends in the commit that drops its segments.

**Test.** [The case](../../cases/promise-dead-hosts-idle-hold-blocks-collection.py). In Rust, `the_hold_ends_once_the_next_host_has_journalled_the_bytes`.

**One unexplained failure.** In one of three runs of CI since the fix, no hold blocked collection, but 37 cycles freed 200.3 MB where the case needs 201.3 MB.
The import may not have stored every third copy before its deletion, or an automatic cycle may have freed the rest. Neither is shown: 24 shorter runs all
freed 202 MB. The case is unchanged.
