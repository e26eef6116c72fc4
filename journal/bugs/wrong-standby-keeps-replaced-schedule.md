# A standby kept a schedule that had been replaced

**Found by** a tester (a model) of plans and protection.

**How it showed.** After `--every 5s` became `--every 24h`, the standby called its copy late.

**Cause.** The plan travelled only with the next copy, and the new schedule took the old one's last cut for its own first.

**Fix.** [Copies converge](../standby.md#copies-converge), and a schedule with another interval or other keep rules begins with a snapshot.

**Rejected, unbuilt.** A snapshot at every repeat of the same `protect` would let a script push all older ones out of `--keep-last`.

**What it uncovered.** A stopped flock's turn pruned before it cut, and so kept one snapshot too many until the next.
`promise-schedule-with-no-standby-keeps-moments-to-restore` had passed only in the turn that cut nothing. Such a turn now prunes afterwards too.

**Test.** The case of this name.

**Cost.** None.
