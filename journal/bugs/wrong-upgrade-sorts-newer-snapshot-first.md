# An upgrade sorted a newer snapshot first

Found by the `lineage` tester, a model.

**How it showed.** Snapshots were made while a site was upgraded node by node. The standby listed the newer before the older, and promoted the older.

**Cause.** Ordering by term caused this. It put every label with no term first, on the assumption that those are the oldest. But a 0.6.0 node makes such labels, and drops the terms of a record that it rewrites, while a queued copy keeps its own.

**Fix.** Terms are compared only if both labels have one. Otherwise the order decides, as in 0.6.0.

**Test.** `a_later_snapshot_whose_term_an_earlier_release_dropped_is_still_the_later` in `crates/flock/src/protect/tests.rs`.

**Cost.** What a fenced home made under 0.6.0 is still sorted by its time.

<!-- area: homes -->
