# A QEMU hook that outlived its agent ran beside its next run, and both started a QEMU

**Fix.** Every hook holds its VM's lock, in a process that outlives the agent. See [the design](../guest-is-off-on-proof.md).

**Test.** `cases/guests/loss-qemu-hook-overlaps-its-next-run.py`.
