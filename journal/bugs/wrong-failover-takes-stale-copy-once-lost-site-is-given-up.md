# A failover takes a stale copy once the lost site is given up

Open. **Found by** a tester (a model). The case of this name has the steps.

**Cause,** reasoned and not confirmed. Giving the site up ends its schedules here, and with them the knowledge of the other standby.

**What to try.** Have the census compare the copies that the answering sites hold.
