# A guest that is being slowed must run on if its agent dies

It guards against the fault of the first attempt to slow QEMU 9.

**Cause and fix.** This is a further case for [the entry that has both](promise-newer-qemu-does-not-slow-a-fast-guest.md).

**Test.** [The case of this name](../../cases/guests/hang-slowed-guest-stays-stopped-when-agent-dies.py).
