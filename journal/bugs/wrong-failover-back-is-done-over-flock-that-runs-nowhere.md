# A failover back is done over a flock that runs nowhere

Open. **Found by** a tester (a model). The case of this name has the steps.

**Cause,** reasoned and not confirmed. The returned site still lists the flock as its own, so it is no candidate, while it is held back for the lost site's answer.

**What to try.** List flocks that wait for the lost site, and write the runbook.
