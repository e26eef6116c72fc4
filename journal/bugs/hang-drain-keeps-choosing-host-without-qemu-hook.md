# Every drain of a hooked guest chose a host with no QEMU hook

Found by a tester of the fixes, a model. Another host had the hook, and room.

**Cause.** Placement did not know which hosts have one.

**Fix.** A host's facts say so, and drains and live moves of hooked guests prefer such hosts. One on 0.6.0 is taken to have it.

**Test.** `cases/guests/hang-drain-keeps-choosing-host-without-qemu-hook.py`.
