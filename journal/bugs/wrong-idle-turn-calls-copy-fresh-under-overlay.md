# An idle turn called a copy fresh while its guest wrote to an overlay

**Found by** a tester (a model). The copy's age stayed at 2 s, and the failover's dry run was ready.

**Cause.** At a site with over 50 schedules, a flock whose disks' records are unchanged asks no host. A guest under an overlay changes none.

**Fix.** A flock takes the cut, which checks, if one of its guests is another hypervisor's on a host with a disks hook or a QEMU hook. If it is unchanged, it still gets no snapshot. Other hosts could not tell, so their flocks keep the cheaper turn.

**Test.** The case of this name.
