# A drain during a live move lost UEFI variables

Found by a tester, a model. The drain was refused and the move succeeded, but 27 of 50 variables were gone, and the VM no longer booted.

**Cause.** The drain began a second departure of the guest. That cleared the record of writes to the flash, from which the first one
amends what it has sent, and only then did QEMU refuse a second stream.

**Fix.** A departure holds its launch's `leaving` lock from before it touches the guest until it ends. Another waits 2 s, and is then refused.

**What lost.** Asking QEMU whether it is sending, which two departures that begin together would both pass. Having the drain wait
for the move, which a cut link can hold up for ever.

**Test.** `cases/guests/loss-uefi-variables-when-drain-meets-live-move.py`.
