# Moves were refused after the clocks had been ahead for a week

Found by a model while fixing [the same for schedules](hang-schedule-refused-after-clocks-are-corrected.md). Once the clocks were right, the destination
refused copies and moves until the true time reached the date of the last job that it had pruned.

**Cause.** An offer that is dated no later than a pruned job may be a late repeat of it, and was always refused.

**Fix.** While the horizon is in the future, the destination asks the source whether it still offers the job. A job is pruned only after its source
has ended it, so a yes shows that it has not been pruned so far. The horizon counts prunings, and the job is opened only if that count is still
what it was before the question. Clocks now choose between asking and refusing, and P7 holds either way. The operator need do nothing.

| Not built | Why not |
|---|---|
| Let recent offers pass a horizon in the future | A late offer would pass on the word of a clock. The model's `NoHorizon` shows that this breaks P7 |
| Date new jobs after the source's own latest | Each would stay at the destination until that date |
| Number a site's jobs | Every job would write one counter, which a rebuilt site would start again |

**Test.** The case of this name. `the_sources_word_lets_a_move_pass_the_horizon_until_the_next_pruning` in `crates/flock/tests/handover_model.rs`
searches the rule, and finds two writers if the count is left out.

**Cost.** One more round trip for each new job, until the true time passes the horizon.
