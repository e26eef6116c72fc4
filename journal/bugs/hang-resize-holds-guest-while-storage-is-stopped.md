# A resize holds the whole guest while storage is stopped

**Open.** It is what [an earlier fix](hang-resize-freezes-guest-with-waiting-read.md) left, and a model has now shown it. Storage must stop after the new size is saved and before QEMU has taken it.
The guest then stands still, where only its requests to disks would wait. The case can miss that moment.

**Why it stays.** QEMU gives a device another connection only once no request is under way, and waits for that with its big lock held. The agent fails the requests that it can take back.
A write that has reached the journal is not among them, since it may still take effect.

**Test.** The case of this name, expected to fail.
