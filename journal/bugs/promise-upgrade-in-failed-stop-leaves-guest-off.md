# A guest that obeyed a failed `stop` stays off if its host was upgraded meanwhile

**Open.** Found by a tester, a model. `launch` boots the guest.

**Cause.** An agent of 0.6.0 marks the guest as off, and not as asked to go. The new agent cannot tell it from one that powered off by itself.

**No fix was tried.** The job would have to record which guests were on before its first attempt.

**Test.** The case of this name.
