# An agent came back before its guest had rebooted

`leak-guest-reboots-on-revoked-network-while-agent-is-down` once gave up waiting for the second boot, and CI refused a landing for it.

**Cause.** The case started the agent once the guest had said that it would reboot. An agent that is back before the reset turns it into a power-off, as it should.
Two things delay a reset, and each gave CI's failure when forced: a slow guest, and a write of its first boot that still waits for the dead agent. Which of them CI met is not known.

**Fix, in the case.** The guest makes its disk read-only before the agent is killed, and the agent starts after QEMU's `RESET` event. Its limits and checks are the same. It now passes with a guest that takes 4 s longer.
Waiting for the second kernel's banner failed: none comes until the disk answers.

<!-- area: guests -->
