# A flock that was deleted after a failover ran again at its old home

Found by a model that tested 0.9.0.

**Cause.** Deleting a flock takes its promotion back while no other site has heard of it. That is meant for a `promote` by mistake, but it also undid a failover, after which the flock had been in use.

**Fix.** A failover is never taken back. Its term also fences the old home in the comparison that follows an outage, so the deleted flock does not boot there for a moment.

**Test.** The case of this name.
