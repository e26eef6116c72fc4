# A drain's job failed if its flock had stopped meanwhile

Found by a tester, a model. The job had waited behind a `stop`, and failed with "no VM of shop would start". 0.6.0 does the same.

**Cause.** It resumed the guests that it had paused even if there were none, and that step needs a launched flock. Behind a `move`, it failed to lock a flock that had been handed over.

**Fix.** It skips the step for a stopped flock, and is done if it cannot lock a flock that has no VM here.

**Test.** The case of this name.

**Cost.** None.

**Left as it was.** It still fails during the hand-over of a live move, whose guests may yet go on at the source.
