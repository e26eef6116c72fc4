# A move never ends if its restored destination has forgotten taking the flock

**Open.** Found by a tester, a model. The flock runs nowhere, the job is `running`, and both sites say `ok`. `job cancel` ends it, and by the code the flock then needs `promote`. 0.6.0 has it too.

**Cause, by the code.** The source knows that its hand-over was taken, and never repeats it. The destination still expects it.

**No fix was tried.** Repeating the hand-over would run a state from before the guests' later writes, so it needs the model first.

**Test.** The case of this name.
