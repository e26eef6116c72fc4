# A rebuilt site was overruled by an earlier restore

**Cause.** The clock ordered restores, and the earlier one's had been ahead.

**Fix.** A restore [counts on from what the nodes remember](../epochs.md). A rebuild that reaches too few of them is refused, and names them.

**Test.** The case of this name, and `hang-restore-puts-counters-three-weeks-ahead`.
