# An added disk never reached a guest that was being resumed

Found by the tester "guests", a model. `disk add` came while the host was away after a failed live move. It succeeded,
and the guest never saw the disk.

**Cause.** The launch had not yet taken its paused guest over, so it took the guest for one that would boot with the
disk.

**Fix.** `Vm::refit` first lets such a guest go on, and then gives it the disks.

**Test.** `cases/guests/wrong-disk-add-never-reaches-resumed-guest.py`.

**Cost.** None.
