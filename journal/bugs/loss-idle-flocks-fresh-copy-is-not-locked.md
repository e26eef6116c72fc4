# An idle flock's fresh copy was not locked

**Found by** the tester of standby copies (a model). Ten seconds after it called its copy fresh, a standby with a lock had no good copy.

**Cause.** Among many schedules one snapshot stands for 12 hours of turns, and its lock counted from its arrival.

**Fix.** A skipped turn [marks the snapshot's entry](../one-end-for-a-turn.md) at both sites. The step that dates new snapshots for locks dates that one again.

**Cost.** A skipped turn rewrites the flock's record.

**Test.** The case of this name.
