# A cut between two steps starts `--force --timeout` again

**Open.** Left by [an earlier fix](promise-forced-move-asks-twice-and-overruns-within.md), and reproduced by a model.

**Cause.** A later step's host has not heard, so the job goes to a runner that reaches it. The job records neither the steps that were asked nor the time that they had, and the new runner begins from the top.

**Why it stays.** No change was tried. The first runner has used up the time by then, so keeping its deadline would force the later step unasked, and cost those guests their caches. A fix must look for another runner during the step, and record each step in the jobs of both `stop` and `move`. As it is, the guests only get too much time.

**Test.** The case of this name, which is expected to fail.
