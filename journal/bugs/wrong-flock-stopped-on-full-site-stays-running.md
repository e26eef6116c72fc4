# A flock that was stopped on a full site stayed running

**Found** by a tester (a model). With room again, it showed as running with no VM, and a move started nothing, in 6 of 6 runs.

**Cause.** The stop ended its VMs, failed at their folds, and left nobody to finish those.

**Fix.** It leaves a record, by which a link node tries the folds every 10 s and then marks the flock stopped. The error says so. A stop that fails for a lost chunk must still be repeated, as its error says.

**Cost.** None.

**Test.** The case of this name.
