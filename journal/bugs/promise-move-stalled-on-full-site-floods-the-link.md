# A move that was stalled on a full site flooded the link

Found by a tester, a model. About 1 GiB crossed in 30 s for a flock of 64 MiB, while the job showed 3 MiB. 0.6.0 has it too.

**Cause.** The runner began afresh every second, asked for a whole window, and dropped it at the first store that failed. No try lasted until the job's next report.

**Fix.** The job waits until the site's room has grown, and keeps its figures fresh meanwhile. If that room does not explain the failure, as with one node full and
another down, it tries after pauses that double up to 16 s.

**Test.** The case of this name, and the test in `crates/flock/src/transfer/shortage.rs`.

**Cost.** Such a move may resume 16 s late. One at a site that gains under 1 MiB is tried again after ten minutes.
