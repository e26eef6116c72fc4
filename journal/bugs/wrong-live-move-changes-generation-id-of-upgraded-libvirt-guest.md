# A live move changed the generation id of a libvirt guest that 0.8.0 had started

Found by a tester, a model, in [the fix that gave such guests their flock's id](wrong-libvirt-guest-does-not-get-its-uuid.md). No release has it.

**Cause.** The hook that received a guest was given the flock's id, though the guest had been shown that of its XML.

**Fix.** It is given the id that the source's QEMU reports. A source on 0.8.0 reports none, and the destination's XML then decides, as it did.

**Test.** The case of this name.

**Cost.** None.
