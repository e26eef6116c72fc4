# A failed `launch` fenced a running guest

**Cause.** A launch that fails stops its flock by force if all VMs are `starting` or `off`. Another hypervisor's running guest is `starting` until a restarted agent serves its disks.

**Fix.** A `starting` VM counts only if its host knows that it has no guest. An error in serving disks is also kept apart now, since a guest that was off went on showing it.

**Test.** The case of this name, and a test in `machine_tests.rs`.
