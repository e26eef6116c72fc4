# A dead host's hold stopped collection

Found by a tester (a model) of storage and live disks. The host died just after an idle disk had given up its segment, and nothing stored later was freed.

**Cause.** The hold of the disk's large writes outlived the segment, and only a segment's nodes moved such a hold on.

**Fix.** Large writes are [journalled whole](../one-path-for-writes.md), which has the cost. They open no hold, and one that 0.8.0 left ends in the commit that drops its segments.

**Test.** [The case](../../cases/storage/promise-dead-hosts-idle-hold-blocks-collection.py). In Rust, `the_hold_ends_once_the_next_host_has_journalled_the_bytes`.

**The case was wrong at first.** It deleted an import at once, and required three copies of it to be freed. But an import is confirmed with two, so it failed
once in CI, with 200.3 MB of 201.3. Pausing one storage node during the import showed the same in 3 of 3 runs: about 160 MB were freed, and the site was left empty.
The case now waits for the third copies before it deletes, and takes that wait out of its limit.
