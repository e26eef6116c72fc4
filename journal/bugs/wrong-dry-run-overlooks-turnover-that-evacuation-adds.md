# An evacuation's dry run left out the turnover that its own moves add

**Found by** a tester (a model), crossing quotas with plans.

**How it showed.** The dry run was ready. The first move took the project over twice its quota at a site with little room, and the other three were refused.

**Cause.** Each flock's trial held the present turnover against the limit. `weigh`, which adds a plan's flocks up, knew quotas, hosts and room, but not turnover.

**Fix.** `turnover::foresee` walks the plan in order, by the same rule as the real admission.

**Test.** The case of this name.

**Cost.** The dry run supposes that each flock lands before the next begins. Moves that begin together are all admitted, so it can name a flock that then moves. Letting moves pass the limit was not tried: moving in and deleting would fill a site again.
