# A time in the hour that autumn repeats was put off by a day

**Found by** a tester (a model).

**Cause.** Only the earlier of the two instants was tried.

**Fix.** Both are.

**Test.** The case of this name.

The fix left one case, which CI met by running at 23:41: if the repeated hour spans midnight, tomorrow's earlier instant can be past. Both of tomorrow's are now tried too, and a unit test has that case.
