# A corrected clock ends a paused export before its idle hour

**Open.** Found by a tester, a model, in [the fix for leases that are dated ahead](leak-lease-dated-ahead-outlasts-idle-hour.md). The export must lie idle across two tidyings, and can be repeated.

**Cause.** The hour counts from the tidier's first sighting, which is a time of day.

**Not tried.** A monotonic clock for the sightings.

**Test.** The case of this name, which is expected to fail.
