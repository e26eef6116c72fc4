# `job ls` does not show a plan as stalled

A tester, a model, had a plan wait for its project's quota of jobs. `job show` said `stalled`, and `job ls` said `running`.

**Cause.** Only a plan's report reads its flocks, and lists made none.

**Fix.** [Lists make it for each plan that is under way](../totals-of-jobs.md).

**Test.** The case of this name.
