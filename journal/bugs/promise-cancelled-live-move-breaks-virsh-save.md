# A cancelled live move broke `virsh save`

Found by a tester, a model, under the QEMU hook and QEMU 10.

**Cause.** The move left `return-path` and `switchover-ack` on, and libvirt's own migration cannot use them.

**Fix.** The agent switches them off once its stream has ended, unless another move has begun.

They also stayed on [if the agent died during the move](promise-agents-death-in-live-move-breaks-virsh-save.md).

**Test.** The case of this name.

**Cost.** None.
