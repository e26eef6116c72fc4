# Under hooks, `launch` started nothing if the guest had gone after an agent's restart

Found by a tester, a model. The QEMU ended without having dialled the new agent. Every `launch` then succeeded and ran no hook.

**Cause.** Only the end of a connection marked a hypervisor as gone, and the new agent had never had one.

**Fix.** `launch` runs the start hook whenever a client has come and none is connected. The agent also takes a hypervisor for
gone once its tickets are void, which the wait for a late shut-down relies on.

**Test.** `cases/guests/wrong-launch-leaves-hooked-guest-off-after-agent-restart.py`.

**Cost.** The start hook may run for a guest that is about to reconnect. It always had to do nothing then.
