# A cancelled move left its flock down while hosts were in maintenance

Found by the `operator` tester, a model.

**How it showed.** A move from a site whose only host was in maintenance was cancelled after its guests had stopped. They were not started again.

**Cause.** They were placed afresh, and placement takes only active hosts.

**Fix.** If no host is active, a move that ends early puts its VMs back on the hosts that they left, provided those are up.

**Test.** `cases/moves/promise-cancelled-move-stays-down-in-maintenance.py`.

**Cost.** None known. Speed was not measured.
