# A restored site freed nothing while its paired site ran 0.6.0

Found by a tester, a model, in the fix of `loss-gc-after-restore-collects-move-in-flight`.

**Cause.** Nothing is swept until each paired site has said that it fetches nothing from before the restore. Release 0.6.0
cannot read the question, and has no other call that lists its transfers.

**Fix.** The answer is deduced where it can be. No link node of 0.7.0 offers data to a site of an earlier release, and a
flock is handed over only after an offer has been answered. So if every link node in the backup ran 0.7.0, all that such a
site can be fetching is pinned in the backup, and the hold closes. This assumes that no link node of 0.6.0 is added to a
site that has been upgraded.

With a backup from before the upgrade, the other site may well be running a flock on data that only this one has. The hold
then stays, and its job names the two ways on: upgrade that site, or look at its jobs and cancel this one.

**Test.** `cases/hang-restore-stops-collection-while-peer-is-older.py`, and `cases/restore-spares-move-to-older-site.py` for
the older backup.

**Not taken.** Taking a while without requests for an answer. A transfer that is queued, or out of room, asks for nothing.

**Cost.** One record after a restore.

<!-- area: storage -->
