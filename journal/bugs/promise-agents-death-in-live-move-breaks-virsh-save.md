# An agent's death in a live move broke `virsh save`

Left by [the fix for cancelled moves](promise-cancelled-live-move-breaks-virsh-save.md), and reproduced by a model under QEMU 10. libvirt said "Capability 'switchover-ack' requires capability 'return-path'".

**Cause.** Only the agent that had switched those two on would switch them off.

**Fix.** An agent that finds a hooked guest switches them off too, once any stream has ended.

**Test.** The case of this name.

**Cost.** Three more monitor commands for each such guest when an agent starts.
