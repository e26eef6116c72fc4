# Under hooks, a move booted a VM that had powered itself off

Found by a tester, a model.

**Cause.** [The fix for the agent's own guests](wrong-move-boots-powered-off-vm.md) asks the host which are off, and the host
knew that only of guests whose monitor it has.

**Fix.** The agent notes the process of the hypervisor that a start hook brings: a QEMU, or any client that connects while
the hook runs. The guest is off once that has ended and nobody is connected. The move runs the stop hook for it as before,
so that its socket stays. A failed `stop` no longer boots such a guest either.

**What lost.** Taking any hang-up for a power-off. A backup tool that looked at the disk would then have kept the VM from
starting at the destination, which is worse than the bug.

**Test.** `cases/guests/wrong-move-boots-powered-off-vm-under-hooks.py`.

**Cost.** A hypervisor that is no QEMU, and connects only after its hook has exited, is still taken to be on.
