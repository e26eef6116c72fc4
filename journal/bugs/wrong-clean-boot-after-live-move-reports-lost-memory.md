# A clean boot after a live move reported lost memory

Found by a tester, a model. A guest moved live and later powered itself off. After its agent's restart, `launch` and `show` said that its memory had been lost with its host.

**Cause.** A new agent that found no QEMU for a launch which had taken a guest over always took that guest for lost.

**Fix.** A mark says that the guest has run under the present launch. One that has, and is off, has lost nothing.

**What lost.** Going by `Mark::Off` alone, which is also set when a QEMU dies in its berth.

**Test.** `cases/guests/wrong-clean-boot-after-live-move-reports-lost-memory.py`.

**Cost.** A guest that had powered off under 0.6.0 has no such mark, and gets the message for one boot.
