# A resize froze a guest that was writing UEFI variables

A tester (a model) found it while trying to break [the fix that caused it](promise-resize-freezes-guest-under-io-limit.md). No release has it.

**How it showed.** Under a limit of 2 requests a second, `disk resize` never returned.

**Cause.** A resize recalls the requests that wait for a limit. A write of variables is repeated by the agent while QEMU waits, so it was recalled for ever.

**Fix.** While requests are recalled, such a write passes the limit.

**A failed attempt** spared the disk in `Export::write` alone. The export that serves a steered guest did not know which disk has the variables, since its doorway repeats those writes.

**Test.** The case of this name.

**Cost.** For the moment of a resize, those writes are not limited.
