# A VM with `freeze` and a network card never booted

Found by a tester, a model, in plain use. 0.8.0 has it too.

**Cause.** QEMU makes devices of the old syntax before those in JSON. So the guest agent's channel took the first free slot, and the last disk that of the card.

**Fix.** Where that would happen, the channel goes behind the cards. Moving the cards instead [broke guests of 0.8.0](promise-upgraded-guest-with-freeze-and-card-cannot-move-live.md).

**Test.** The case of this name.

**Cost.** None.
