# A standby kept a schedule that had been replaced

**Found by** a tester (a model) of plans and protection.

**How it showed.** After `--every 5s` became `--every 24h`, the standby called its copy late.

**Cause.** The plan travelled only with the next copy, and the new schedule took the old one's last cut for its own first.

**Fix.** [Copies converge](../standby.md#copies-converge), and a schedule with another interval or other keep rules begins with a snapshot.

**Rejected, unbuilt.** A snapshot at every repeat of the same `protect` would let a script push all older ones out of `--keep-last`.

**Test.** The case of this name.

**Cost.** None.
