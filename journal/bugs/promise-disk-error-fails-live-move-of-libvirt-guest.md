# A passing disk error failed a libvirt guest's live move

Found by a model while it reproduced [failed moves after an agent's restart](promise-live-move-of-libvirt-guest-fails-after-agent-restart.md). The guest was paused in vain, and went on at the source.
The job said "Failed to find node with node-name='flockshift-catch'".

**Cause.** The agent removed [the latch](../live-libvirt.md) whenever it let a hooked guest go on, also after a disk error while its memory crossed. There was then none to close.

**Fix.** The latch stays if a disk error has stopped the guest while QEMU is sending it. It is open then, and hinders nothing.

**Test.** The case of this name.

**Cost.** None.
