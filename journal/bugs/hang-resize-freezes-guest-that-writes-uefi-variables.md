# A resize freezes a guest that is writing UEFI variables

Open. A tester (a model) found it while trying to break [the fix that caused it](promise-resize-freezes-guest-under-io-limit.md).

**How it showed.** Under a limit of 2 requests a second, `disk resize` never returned.

**Cause, by reading.** A resize recalls the requests that wait for a limit. A write of variables is repeated by the agent while QEMU waits, so it was recalled for ever.

**Tried.** Sparing that disk in `Export::write` alone did not pass the case.

**Test.** The case of this name, which is expected to fail.
