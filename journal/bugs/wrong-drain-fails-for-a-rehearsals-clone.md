# `node drain --wait` failed for a rehearsal's clone

**Found** by a tester (a model). It exited at once, and named flocks that no command lists, in 10 of 10 drains.

**Cause.** A clone gets no job to move it, since its rehearsal dismisses it, but it counted among the host's VMs.

**Fix.** It does not count on a host that is draining.

**Cost.** None.

**Test.** The case of this name.
