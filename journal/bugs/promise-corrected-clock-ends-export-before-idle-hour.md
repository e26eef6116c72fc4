# A corrected clock ended a paused export before its idle hour

Found by a tester, a model, in [the fix for leases that are dated ahead](leak-lease-dated-ahead-outlasts-idle-hour.md). The export had to lie idle across two tidyings.

**Cause.** The hour counted from the tidier's first sighting, which was a time of day.

**Fix.** Sightings go by the monotonic clock.

**Test.** The case of this name. `a_lease_ends_only_after_an_hour_in_which_no_node_has_touched_it` let its hour pass by changing the date. It now checks that this ends nothing, and then ages the sightings.

**Cost.** Time for which the tidier's machine is suspended does not count.
