# Cancelled moves passed the snapshot quota without bound

**Found by** a tester (a model) of the API, projects and locks.

**How it showed.** Copying what each cancelled move had left gave 6 snapshots under a quota of 1.

**Cause.** The copy cleared the mark by which the next move knew of the leftover.

**Fix.** A leftover is now any move's snapshot of the present term.

**Test.** `cases/tenants/promise-cancelled-moves-pass-snapshot-quota-without-bound.py`.

**Cost.** None measured.
