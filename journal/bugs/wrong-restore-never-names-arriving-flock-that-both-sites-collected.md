# `status` never named an arriving flock whose data both sites had collected

Found by a tester, a model, under recorded load. The destination was restored from a backup that was taken while the flock arrived. The move stalled and said that a chunk had no good copy,
but `status` listed no damage. 0.6.0 has it too.

**Cause.** A survey [leaves out a state until it has arrived](wrong-restore-calls-collected-arriving-flock-healthy.md), and this one never does. The source has no flock left to call damaged.

**Fix.** When a transfer stalls for what its source lacks, its runner [looks at the states that wait for it](../stuck-arrivals.md).

**Test.** The case of this name.

**Cost.** A new call between sites, `flock.lacks.v1`, and a new table, `job_stuck`. Nothing is named while the source runs 0.6.0, or was itself restored and has had no `gc` since.
