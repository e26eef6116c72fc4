# A simulation panicked after its last check

**Found by** a run of the tests, in `stops`.

**Cause.** The harness dropped its nodes outside the simulated network. A request that was still open then sent its reply, and turmoil panicked. Whether one is open depends on the seed and the build.

**Fix.** The harness crashes each node first.

**A second failure behind it.** `stops` requires a guest to have ignored a request, and left that to chance. On this build none of 17 was ignored.
Its guest now ignores the first for certain, and a quarter of the rest as before.

<!-- area: tenants -->
