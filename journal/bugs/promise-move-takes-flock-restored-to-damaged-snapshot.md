# A move took a flock that had been restored to a damaged snapshot

**Found by** a tester (a model) of changes to flocks.

**How it showed.** After `restore` and `disk resize`, `move` handed the flock over and stalled.

**Cause.** Until the next survey, only its roots showed the damage, and the resize changed those.

**Fix.** `restore`, `restore --vm` and `promote` mark the present state in their own transaction.

**Test.** `cases/moves/promise-move-takes-flock-restored-to-damaged-snapshot.py`.

**Cost.** Such a restore starts a survey.
