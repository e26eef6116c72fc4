# A restore bills time in which VMs were stopped

**Found by** a tester (a model). A flock that ran for 0.2 s was billed for 40.

**Cause.** The last reading was the backup's, so the gap counted as an outage with the backup's VMs.

**Fix.** A restore puts the last reading far ahead, which has the next one start afresh. The time of the restore would not do, since the site may start much later.

**Cost.** Up to 30 s after the site's start are not billed.

**Test.** The case of this name.
