# `status` never names an arriving flock whose data both sites have collected

**Open.** Found by a tester, a model, under recorded load. The destination is restored from a backup that was taken while the flock arrived. The move stalls and says that a chunk has no good copy,
but `status` lists no damage. `stop` and `rm` end it. 0.6.0 has it too.

**Cause.** By the code, a survey [leaves out a state until it has arrived](wrong-restore-calls-collected-arriving-flock-healthy.md), and this one never does. The source has no flock left to call damaged.

**Not tried, for lack of time.** Listing the states of a transfer that is stalled for what its source lacks.

**Test.** The case of this name, which is expected to fail.
