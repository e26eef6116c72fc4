# A schedule pruned its last sound snapshot

**Found by** a tester (a model) of plans and protection.

**How it showed.** A schedule with no standby went on cutting a damaged flock, until all that it kept was damaged.

**Cause.** Only the `prune` command read the damage.

**Fix.** Both go through `Pruning`. See [sound snapshots](../sound-snapshots.md).

**Test.** `cases/moves/loss-schedule-prunes-last-sound-snapshot.py`.

**Cost.** Up to twice as many snapshots while a flock is damaged, and one more record read in each turn.
