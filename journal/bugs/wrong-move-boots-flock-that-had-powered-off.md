# A move booted a flock whose guests had all powered off

Left open by [the fix for single VMs](wrong-move-boots-powered-off-vm.md). A flock of one VM always met it.

**Cause.** Stopping its last VM stops a flock, and a stopped flock is launched at its destination.

**Fix.** The move records every VM as off and keeps the flock's mode, so the destination starts none. It then shows the
flock as stopped. No letter changed.

**Test.** `cases/guests/wrong-move-boots-flock-that-had-powered-off.py`.

**Cost.** After such a move has failed, the source shows the flock as running with every VM stopped, so that a second try boots none.
