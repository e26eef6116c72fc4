# A move to a site whose hosts were in maintenance left the flock down

Found by the `operator` tester, a model.

**How it showed.** The dry run passed and the flock was handed over, but no host would take it, and the job could not be cancelled.

**Cause.** The offer and the hand-over asked for a host that is up, and placement for one that is also active.

**Fix.** Both, and the dry run, refuse if no host that is up is active.

**Test.** `cases/moves/hang-move-to-site-with-hosts-in-maintenance.py`.

**Cost.** None known. Speed was not measured.
