# A domain outlived its move when libvirt was restarting

Found by the tester "guests", a model. libvirt was down for a few seconds during a forced move, and the old domain was
never destroyed.

**Cause.** The hook was run once, and the launch's folder was then removed, which was all that could find the guest.

**Fix.** `qemu::kill` says whether QEMU is known to be gone. If not, the folder stays and the kill is repeated every 2
s, by the next agent if need be.

**Test.** `cases/guests/promise-domain-outlives-forced-move.py`.

**Cost.** None.
