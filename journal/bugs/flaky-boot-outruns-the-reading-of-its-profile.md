# A boot outran the reading of its profile

**Found by** CI, where `boots_are_recorded_merged_and_given_to_cuts` failed and refused a release. A study by a model then had it fail in 30 of 237 crowded runs.

**Cause.** A boot reads the disk's earlier profile in the background, and nothing could be merged until that was done. A guest whose reads were cached could be through first.
A cut then carried the old profile, and a detach dropped the recording. No data was at risk.

**Fix.** A fold that somebody waits for first waits for the first try at that read. It waits at most 2 s, once, and never for the link.

**Test.** `a_cut_has_a_boot_that_outran_the_reading_of_its_profile` forces the race on one thread. In that study it failed 10 of 10 times before the fix.

**Cost.** A cut in the first moments of a boot can wait for one read of the site's storage.

<!-- area: disks -->
