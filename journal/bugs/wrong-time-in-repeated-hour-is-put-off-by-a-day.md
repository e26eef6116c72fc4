# A time in the hour that autumn repeats was put off by a day

**Found by** a tester (a model).

**Cause.** Only the earlier of the two instants was tried.

**Fix.** Both are.

**Test.** The case of this name.
