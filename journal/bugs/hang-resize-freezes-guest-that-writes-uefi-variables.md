# A resize froze a guest that was writing UEFI variables

A tester (a model) found it while trying to break [the fix that caused it](promise-resize-freezes-guest-under-io-limit.md).

**How it showed.** Under a limit of 2 requests a second, `disk resize` never returned.

**Cause.** A resize recalls the requests that wait for a limit. A write of variables is repeated by the agent while QEMU waits, so it was recalled for ever.

**Fix.** Such a write is never recalled.

**Test.** The case of this name.
