# An agent's restart booted a hooked guest that had powered off

**Found by** a tester (a model) of clients and connectors.

**How it showed.** A guest of the QEMU hook powered off while its agent was down, and ran its job a second time.

**Cause.** A QEMU that had gone was taken to have gone with its host. That holds for the agent's own, which stays after a power-off, but libvirt ends its QEMU at once.

**Fix.** Under the QEMU hook, a guest that has gone since the machine's boot is off. A fence, which also ends the QEMU, now records that a boot is owed.

**Test.** `cases/guests/wrong-agent-restart-boots-hooked-guest-that-powered-off.py`.

**Cost.** A hooked QEMU that is killed while its agent is down stays off until `launch`, as it does with the agent up.
