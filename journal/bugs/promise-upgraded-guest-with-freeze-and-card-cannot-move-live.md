# A guest of 0.8.0 with `freeze` and a card could not move live

Found by a tester, a model, in [the fix that let such VMs boot](promise-vm-with-freeze-and-a-card-never-boots.md). No release has it.

**Cause.** That fix moved the cards up a slot. Under 0.8.0 such a VM did boot if a removed disk had left a slot empty, and QEMU refused to load it into the new layout.

**Fix.** Cards are where 0.8.0 put them. The guest agent's channel moves instead, and only in a VM that 0.8.0 could not boot.

**Test.** The case of this name.

**Cost.** None.
