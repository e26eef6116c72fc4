# A fenced site promoted its own snapshot over the new home's copy

Found by the `moves` tester, a model.

**How it showed.** The old home took a snapshot after the new home's, with the link cut. Later `show` and `promote` there chose it, and the new home's work was missing.

**Cause.** Snapshots were ordered by time alone.

**Fix.** They are ordered by the term in which they were made, and then by sequence.

**Test.** `a_fenced_homes_snapshot_comes_before_the_new_homes_however_late_it_was_made` in `crates/flock/src/protect/tests.rs`.

**Cost.** A label has the optional field `term`. See [the order of snapshots](../snapshot-order.md).

<!-- area: homes -->
