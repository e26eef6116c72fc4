# `launch` rebooted the guests of a host whose agent was restarting

Listed from reading the code, and shown by a model. The guest lost its memory and its cached writes.

**Cause.** A killed agent shows as down at once. Only guests that had come by a live move were waited for.

**Fix.** A launch waits 10 s for the host of any VM that was launched before it. No wait tells a dead host from a slow agent, and the manual promises that `launch` takes a dead host's VMs.

**Test.** The case of this name.

**Cost.** Launching after a host's death takes 10 s longer.
