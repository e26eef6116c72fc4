# `stop` timed out for a domain that was suspended and then reset

A tester, a model, saw it once on 0.8.0, and another model repeated it under the QEMU hook. After `virsh suspend` alone, `stop` let the guest run and shut down.
After `virsh reset` too, the domain stayed paused until the timeout.

**Cause.** QEMU then reports `prelaunch`, which was not among the states from which a `stop` resumes a hooked guest.

**Fix.** It is now. The guest boots, and shuts down when asked.

**Test.** The case of this name.

**Cost.** None.
