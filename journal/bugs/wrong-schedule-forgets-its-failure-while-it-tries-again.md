# A schedule forgot its failure while it tried again

**Found by** a tester (a model).

**Cause.** The error was read from the schedule's present job, which each try replaces. Two places did so.

**Fix.** The schedule stores why its last snapshot and its last copy failed, until one of that kind succeeds. `show` and `status` use one function. It costs a turn one more catalog read.

**Test.** The case of this name.
