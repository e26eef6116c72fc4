# Scheduled copies were refused after the clocks had been ahead

Found by a tester of the operator's tools, a model. Both sites' clocks were 30 days ahead for two hours. Once they were right, the standby
refused every scheduled copy, and `age_s` was 0, so no alert fired.

**Cause.** Pruning a job raises a horizon to the job's date, and offers from before it are refused, since they may be repeats. The horizon
was now in the future. Apart from that, a negative age was rounded up to 0.

**Fix.** While the horizon is in the future, a job passes it [on its source's word](hang-moves-refused-after-clocks-were-ahead-for-a-week.md). A copy that is dated over a minute ahead has no age, and an error that says why.

**Test.** `cases/moves/hang-schedule-refused-after-clocks-are-corrected.py`.

**Cost.** One more round trip for each copy, until the true time passes the horizon.
