# The QEMU hook destroyed a domain that was being restored

**Found by** a tester (a model) of the fixes to guests, before their release.

**How it showed.** About one in four of `virsh "save; restore"` failed.

**Cause.** The agent has the hook kill a QEMU that has ended its guest. The hook had just been taught to sit out libvirt's failures, and a later look found the restored domain.

**Fix.** A kill looks once, as in 0.8.0.

**Test.** `cases/guests/promise-agent-destroys-domain-being-restored.py`.

**Cost.** None. A restore that is quicker than that one look would still be destroyed, and can be repeated.
