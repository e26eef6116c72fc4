# A disk could not be added just after a cancelled live move

Found by the tester "connectors", a model. `disk add` straight after `job cancel` did not reach the running guest.

**Cause.** QEMU takes no device while it is sending the guest, and the agent ends that only once it has heard of the
cancel.

**Fix.** `Guest::fit` waits until QEMU has given the stream up.

**Test.** `cases/moves/promise-disk-add-after-cancelled-live-move.py`.

**Cost.** One more call to QEMU for each change.
