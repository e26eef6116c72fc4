# A promotion waits for a lost third site if the old home has deleted the flock

**Open.** Found by a tester of [the canvass](../canvass.md), a model. By the code, `job cancel` ends the job.

**Cause.** A site that has deleted a flock does not remember whether it was its home, or had moved it to the silent site.

**Not tried.** A record of each flock that is deleted at its home. It would stay for ever, also for clones, and must not outlast a catalog restore.

**Test.** The case of this name, which is expected to fail.
