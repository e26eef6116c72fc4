# A fenced host's hooked guest hung, and showed as `serving`

Found by a tester of the fixes, a model. A forced move had fenced its paused host, and was cancelled.

**Cause.** The agent cannot end another hypervisor, whose connections get errors from then on. [Serving the launch again](wrong-guest-of-fenced-host-stays-starting.md) hid that.

**Fix.** While such a connection is open, the VM's `error` says to destroy the guest and `launch` it. Hanging up on it lost: a QEMU that has paused on a disk error stays paused.

**Test.** `cases/guests/wrong-hooked-guest-of-fenced-host-hangs-as-serving.py`.
