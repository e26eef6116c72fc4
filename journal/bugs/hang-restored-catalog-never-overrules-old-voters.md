# The old voters never met the restored catalog

Found by the operator tester, a model. The restored node was paused while the others started. They dropped it from their
voters, and the site ran on the old catalog.

**Cause.** Nobody looks for another leader while one answers.

**Fix.** Every 5 s each node asks one catalog node that is down who leads, and follows a later leader.

**Test.** `cases/catalog/hang-restored-catalog-never-overrules-old-voters.py`.

**Cost.** One attempt to connect from each node every 5 s while a catalog node is down. What the old catalog confirmed
meanwhile is lost, as with any restore.
