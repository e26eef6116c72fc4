# Moves are refused after the clocks have been ahead for a week

**Open.** Found by a model while fixing [the same for schedules](hang-schedule-refused-after-clocks-are-corrected.md). Other jobs are pruned after a week, so both
sites' clocks must be ahead for that long. The destination then refuses copies and moves until the true time reaches the date of the last job that it pruned.

**Considered.** The schedules' remedy would let a late offer of a move through on the word of a clock, and the model's `NoHorizon` shows that this breaks P7.
Dating new jobs after the source's own latest would keep each of them at the destination until that date. What is left is to number a site's jobs, and keep the horizon
as a number. That changes the letters between sites, and has not been tried.

**Test.** `cases/hang-moves-refused-after-clocks-were-ahead-for-a-week.py`.
