# A forced stop that overrode another left later guests no time

Found by a tester, a model.

**Cause.** [The limit on a forced stop's requests](promise-forced-stop-with-timeout-waits-for-job.md) gave each step 3 s of slack, which came out
of the later steps' shares.

**Fix.** Only the last step has slack.

**Test.** `cases/guests/promise-forced-stop-gives-later-guests-no-time.py`.

**Cost.** None.
