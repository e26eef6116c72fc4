# Link nodes that stay hours apart could end protection

It was known in 0.8.0 (K83), from reading, as the cost of [an earlier fix](hang-one-skewed-link-node-ends-pruning-and-protection.md).

**Cause.** Each day could keep two snapshots, which filled a tight quota.

**Fix.** [Doubtful dates](../doubtful-dates.md) had ended it: what only a doubt keeps does not count against the schedule's next snapshot.

**Test.** The case of this name, with clocks five hours apart for eight days.
