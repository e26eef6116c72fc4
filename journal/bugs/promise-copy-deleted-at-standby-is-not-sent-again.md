# A copy that was deleted at the standby was not sent again

**Found by** a tester (a model) of plans and protection.

**How it showed.** The standby had no copy for the rest of a 24 h interval, and both sites were `ok`.

**Cause.** A home learnt of a lost copy in two ways, and only its own check let the snapshot be tried again. The standby's notice did not.

**Fix.** Both go through `stock::forget`, which records that a copy is owed. If the home no longer has that snapshot, it cuts another.

**Rejected, unbuilt.** Sending again whenever a copy is done and its snapshot is not shared needs no record, but would loop if the standby pruned it on arrival.

**Test.** The case of this name.

**Cost.** To be rid of a standby's copy, the schedule must end first.
