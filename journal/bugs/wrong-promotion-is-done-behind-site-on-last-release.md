# A promotion was done while its old home wrote on behind a site on 0.6.0

Found by a tester of [the canvass](../canvass.md), a model.

**Cause.** Such a site names no partners, and was taken to have none.

**Fix.** Unless the old home has been found elsewhere, the job waits for that site's upgrade, and says so. It can be cancelled.

**Test.** The case of this name. The model has no earlier releases.

**Cost.** The job also waits if the site on 0.6.0 is itself the old home, which is fenced all the same.

<!-- area: homes -->
