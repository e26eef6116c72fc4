# A repeated `disk add` succeeded with its host dead

**Found by** a tester (a model) of changes to flocks.

**How it showed.** The first try failed, and its repeat succeeded though the guest had no such disk.

**Cause.** A repeat is answered when the import begins, and only the commit asked the hosts.

**Fix.** That answer asks them too.

**Test.** `cases/guests/wrong-repeated-disk-add-succeeds-with-host-dead.py`.

**Cost.** None measured.
