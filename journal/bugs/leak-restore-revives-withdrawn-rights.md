# A restore brought back withdrawn network grants and replaced pairings

Found by a model that read the code. A project got back a network that it had lost, and the site again trusted the
authority of a paired site that had been replaced.

**Cause.** Nodes remembered only revoked keys and credentials.

**Fix.** Whatever takes a right away writes a numbered record of that (`flock/src/withdrawal.rs`), and every node keeps those
in its folder. A restore repeats each that its backup lacks, and so does each node's report. A grant counts as withdrawn if
it is revoked or narrowed, or its network is removed or given another bridge. `site restore` names the grants and pairings
that are left.

**Test.** `cases/tenants/leak-restore-revives-withdrawn-rights.py`.

**Not taken.** Having nodes remember the latest networks and pairings whole. A node that was down could then bring back a
grant that the backup did not even have.

**Cost.** A grant that was changed after the backup must be made again, and a replaced site paired again. Withdrawals that a
link node of 0.6.0 served are not remembered.
