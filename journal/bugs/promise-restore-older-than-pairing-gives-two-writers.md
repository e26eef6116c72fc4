# Nodes that joined after a backup were never asked about pairings

Found by the leads tester, a model. Only they had seen the pairing. The restored site launched a flock that had moved
away, and both sites took writes.

**Cause.** Only the backup's nodes were witnesses.

**Fix.** Every node reports. If a late report names an unknown site, the flocks that were confirmed without it are
stopped and get their old terms back, so that they cannot fence that site.

**Test.** `cases/homes/promise-restore-older-than-pairing-gives-two-writers.py`.

**Cost.** A flock that is launched before any node that saw the pairing has started runs until one does. No record at
the site could prevent that.
