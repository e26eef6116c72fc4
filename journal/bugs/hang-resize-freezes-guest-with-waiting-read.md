# `disk resize` froze a guest that had a read waiting

Found by a tester, a model. One read waited for a lost block, and the whole guest stood still from the resize on, shown as `running`.

**Cause.** QEMU gives a device another connection only once no request is under way, and waits for that with its big lock held.

**Fix.** If that takes half a second, the agent fails the VM's waiting requests with the error on which QEMU pauses the guest and keeps them. The guest then goes on, and QEMU repeats them.
QEMU's pause waits for requests too, so the agent keeps the guest paused until it has stopped failing them. Waiting for a quiet moment lost: a busy guest has none.

**What is left.** A write that has reached the journal cannot be taken back, so storage that stops during the resize holds the guest until it is back.

**Test.** The case of this name.

**Cost.** Such a guest stands still for about 0.6 s.
