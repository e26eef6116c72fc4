# The page counts an evacuation's bytes twice

A tester, a model, evacuated three flocks. Their moves sent 12.7 MB, and the source's page said 25.4 MB.

**Cause.** A plan's job holds the sums of its moves, and the page added up every job that has a destination.

**Fix.** [The server gives each byte to one job, and adds them up](../totals-of-jobs.md). The first attempt worked.

**Test.** The case of this name.
