# A QEMU that only read a disk passed for its hypervisor

Found by a tester of the fixes, a model. After an agent's restart, `stop` then gave the real hypervisor, which was no QEMU, just 18 s.

**Cause.** Any QEMU that runs guests replaced the recorded hypervisor, and counted as the guest's return.

**Fix.** It replaces none that is absent and still runs, and its dialling is no sign of the guest.

**Test.** `cases/guests/loss-stop-fences-guest-after-a-read-only-appliance.py`.
