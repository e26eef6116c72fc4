# A failback was done over a flock that had no home

**Found by** reading, and shown by a tester (a model).

**Cause.** West had been restored to before the flock came, and so had no record that would put it in the plan.

**Fix.** A restored site's failback asks its destination which copies there name this site as their home. Each that it has forgotten gets a failed row, with the command that takes it.

**Test.** The case of this name.
