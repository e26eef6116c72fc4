# A guest with a network card died at its first reboot after a live move

Found by a tester, a model, in plain use. 0.8.0 has it too.

**Cause.** The agent set `announce-rounds` to 0, so that the destination would draw no traffic before the hand-over. QEMU then frees the card's timer, and uses it at the next reset.

**Fix.** One round. A first version also held its frame in a buffer, on a wrong guess: QEMU 7.2 and 10.0 were both seen to send nothing until the guest runs.

**What is left.** A guest that 0.8.0 has moved still dies at its next reboot, unless it moves again first.

**Test.** The case of this name. The fix costs nothing.
