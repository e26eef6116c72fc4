# A VM with `freeze` and a network card never booted

Found by a tester, a model, in plain use. 0.8.0 has it too.

**Cause.** QEMU makes devices of the old syntax before those in JSON. So the guest agent's channel took the first free slot, and the last disk that of the card.

**Fix.** The cards of such a VM begin one slot later. Moving the channel instead would have broken live moves of running guests with no card.

**Test.** The case of this name.

**Cost.** Such a VM did boot if one of its disks had been removed. Its card now has another slot, and it needs a restart before a live move.
