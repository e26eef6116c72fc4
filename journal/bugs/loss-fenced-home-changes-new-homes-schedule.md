# A fenced home changed the new home's schedule

Found by the `leads` tester, a model.

**How it showed.** `protect --off` or a lower `--keep-last` at the old home, with the link cut, was adopted by the promoted site, which then pruned its own snapshots.

**Cause.** A promotion left the plan under the old term, so any later change in that term outranked it.

**Fix.** `promote` sets the plan anew under its term, even an empty one, and its announcement carries it. A home also ignores plans in letters of an earlier term. A site restored from a backup does not set its plan anew, since that may be the older one: the answer to its notice brings the later plan back.

**Test.** `a_promoted_site_takes_neither_plan_nor_protection_from_the_fenced_one` in `crates/flock/src/protect/tests.rs`.

**Cost.** An optional field in answers. A change that the standby had not heard of before its promotion is dropped.

<!-- area: homes -->
