# A copy that the standby's restore cut short was not sent again

**Found by** a tester (a model) of how copies converge.

**How it showed.** Both sites were `ok` with no copy, until the next interval.

**Cause.** The copy ended as `unknown`, which counted as its one try but not as a failure.

**Fix.** Such a copy gets another try at once.

**Test.** The case of this name.

**Cost.** None.
