# A working host lost its guests if the leader also judged restarts

**Found** by a tester (a model). It reached two of three nodes and its writes went on, but its VM was restarted, in 4 of 4 runs.

**Cause.** The judge asked only over its own path, which was the one that was cut.

**Fix.** It also asks through two other link nodes and two other hosts.

**Cost.** None.

**Test.** The case of this name.
