# A drain that meets a QEMU that is held up keeps the flock's lock

**Open.** Found by a tester, a model, with a paused QEMU. Snapshots still queued 90 s after `maintenance off`. `stop --force` ended it.

**Cause, by the code.** The drain asks QEMU for its hardware with no time limit.

**No fix was tried.**

**Test.** The case of this name.
