# A plan's copy was `done` with an old snapshot

A model found it. The flock had been evacuated, and the nightly plan went on reporting success.

**Cause.** A copy of a flock that lives elsewhere takes its latest snapshot here.

**Fix.** A step with no `snapshot` means the present state, and fails where that is not. So does its dry run.

**Test.** The case of this name.
