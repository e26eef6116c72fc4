# A boot set was reported late, or although it had not come

**Cause.** `boot_set_here` was stored with a job's figures, which a node writes five times a second for all its jobs together. Among 120 moves it lagged by 24.6 s. It also turned true when staging gave up, as that does on a cut link.

**Fix.** Staging is tried until it succeeds, and a second later the job stores that. A move that is whole by then pays no commit for it, and any other pays at most one.

**Also.** The web page ranked running jobs above stalled and failed ones, so 150 of them hid the rest.

**Tests.** The case of this name, `a_boot_set_that_a_cut_link_has_held_up_is_not_here` and `running_jobs_crowd_out_none_that_is_stalled_or_failed`.
