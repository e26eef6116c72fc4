# Removing drained nodes dropped a dead host's journals

Found by the tester "leads", a model.

**How it showed.** `remove` was accepted once the chunks had moved, while the nodes had the only copies of flushed writes.

**Cause.** It looked only at the layout, and recovery takes a removed node for an empty one.

**Fix.** Without `--force` it refuses a node that any journal lists.

**Test.** `a_drain_waits_for_a_copy_that_its_node_cannot_vouch_for` in `crates/disk/tests/disk/copies.rs` tests the check. No test
of the project covers its call from the route.

**Cost.** A removal lists the disks.

A second reader found that the quick test covers only part of the cause, so `cases/disks/loss-remove-drops-dead-hosts-journal.py` stays too.
