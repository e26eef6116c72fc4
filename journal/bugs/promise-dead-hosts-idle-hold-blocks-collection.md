# A dead host's hold stopped collection

Found by a tester (a model) of storage and live disks. The host died just after an idle disk had given up its segment, and nothing stored later was freed.

**Cause.** The hold of the disk's large writes outlived the segment, and only a segment's nodes moved such a hold on.

**Fix.** Large writes are [journalled whole](../one-path-for-writes.md), which has the cost. They open no hold, and one that 0.8.0 left ends in the commit that drops its segments.

**Test.** [The case](../../cases/promise-dead-hosts-idle-hold-blocks-collection.py). In Rust, `the_hold_ends_once_the_next_host_has_journalled_the_bytes`.
