# Under libvirt before 9.2, a guest stays paused after its agent restarts

**Open.** Known from the manual, and shown by a model under libvirt 9.0 and the packaged start hook. The domain pauses on an I/O error until `virsh resume`, and nothing is lost.

**Cause.** That libvirt cannot give QEMU a delay for dialling again, so the first request fails. Under the QEMU hook the agent resumes the guest.

| Considered | Why not |
|---|---|
| Run the start hook again after a restart | It would boot guests that had powered off, and an idle guest's error comes later |
| A watcher that resumes after each I/O error | It would also resume guests whose disks are fenced or full |
| Swap the disks' nodes through the monitor | libvirt would no longer know its own disks |

**Test.** The case of this name, expected to fail.
