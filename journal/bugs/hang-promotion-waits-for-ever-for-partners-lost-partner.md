# A promotion's job waits for a lost site two pairings away

**Open.** Found by a tester of the fixes, a model. If the old home is also paired with a lost third site, the `promote` job stays `stalled`, and cannot be cancelled.
The old home is fenced, and the flock runs.

**Cause.** The job waits until its news has been [passed on](promise-promotion-is-done-without-telling-the-home.md), and no site can be unpaired.

**Why that fix stays.** Without it, a job said `done` while an old home still confirmed writes, which is worse.

**Not tried.** Waiting only for the home of the term that the middle site had known.

**Test.** The case of this name, which is expected to fail.
