# A drain booted another host's VM, and reported its memory lost

Found by a tester, a model. One VM of a flock had failed to boot. A drain of the other VM's host booted it, and failed
with a loss that had not happened.

**Cause.** [The check for lost guests](wrong-drain-succeeds-with-guest-lost.md) took any VM in the state `starting` for one
that an earlier attempt had given another host.

**Fix.** The drain records which VMs it moved, with its verdict, and looks only at those. A VM that failed to boot on the
drained host itself no longer keeps the flock's other guests from leaving.

**Test.** `cases/guests/wrong-drain-boots-other-vm-and-reports-it-lost.py`.

**Cost.** An optional field in the job.
