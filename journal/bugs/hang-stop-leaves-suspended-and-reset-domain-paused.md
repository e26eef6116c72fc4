# `stop` times out for a domain that was suspended and then reset

**Open.** A tester, a model, saw it once on 0.8.0, and another model repeated it under the QEMU hook. After `virsh suspend` alone, `stop` lets the guest run and shut down.
After `virsh reset` too, the domain stays paused until the timeout.

**Cause,** by reading. QEMU then reports `prelaunch`, which the agent takes for a guest that has yet to begin. No fix was tried.

**Way out.** `virsh resume`, after which `stop` works.

**Test.** The case of this name. Its control passes.
