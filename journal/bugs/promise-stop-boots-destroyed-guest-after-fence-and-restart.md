# `stop` booted a destroyed guest after a fence and a restart

Found by a tester, a model, in [the fix that expects fenced clients back](loss-stop-fences-idle-guest-after-fence-and-restart.md).

**Cause.** A reader was expected back too, and nothing voided its ticket.

**Fix.** If the guest's QEMU is among those that were cut off, clients that run no guests are not expected.

**Test.** The case of this name.

**Cost.** None.
