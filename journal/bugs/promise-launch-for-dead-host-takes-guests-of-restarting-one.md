# A `launch` for a dead host took the guests of a restarting one

**Found** by a tester (a model). The second host had been down for 2.5 s, in 3 of 3 runs.

**Cause.** Every host's patience counted from the launch's start.

**Fix.** It counts from when the command first saw that host down, and begins again if the host returns. `site relaunch` shares the rule.

**Cost.** None.

**Test.** The case of this name.
