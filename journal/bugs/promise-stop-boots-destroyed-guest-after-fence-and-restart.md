# `stop` boots a destroyed guest after a fence and a restart

Found by a tester, a model, in [the fix that expects fenced clients back](loss-stop-fences-idle-guest-after-fence-and-restart.md). That fix stays, since it ends a loss.

**Cause.** By the code, a reader that was connected at the fence is expected back too, and nothing voids its ticket.

**Tried, and undone.** Expecting only clients that run guests, if the guest's QEMU is among those cut off. The case still failed, and why was not found.

**Fix.** The agent no longer guesses which client is the hypervisor, and asks the status hook, which the case now has. See [the design](../guest-is-off-on-proof.md).

**Test.** `cases/guests/promise-stop-boots-destroyed-guest-after-fence-and-restart.py`.
