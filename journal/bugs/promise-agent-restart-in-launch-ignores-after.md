# An agent that restarts during a launch starts its VM ahead of its turn

**Open.** Found by a tester, a model. One VM's start hook was still at work when the agent of the VM that comes `after` it restarted, and ran that one's hook. 0.6.0 has it too.

**Cause.** A new agent runs every assigned VM that is not marked off, also one that the launch had only readied.

**No fix was tried.** It needs a mark for a VM that has not been told to run, and someone to run that VM if its job has gone.

**Test.** The case of this name.
