# Over a one-way link, an old home on 0.6.0 was never fenced

Found by the model that made [the same fix for this release](promise-one-way-link-never-fences-old-home.md). West was upgraded, could not dial east, and promoted
the flock. Both sites went on confirming writes, where two sites on 0.6.0 would not.

**Cause.** West answers a job's letter by asking for a new notice, and 0.6.0 does not know that request.

**Fix.** A letter from an earlier release makes the promotion final by itself, and is answered with its term.

**Test.** The case of this name.

**Cost.** If such a letter has been waiting at the promoted site since before the link was lost, deleting the flock no longer takes the promotion back. It never did in 0.6.0.

<!-- area: moves -->
