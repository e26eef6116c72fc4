# Protection went on reporting damage that had been mended

Found by a tester of the restore fixes, a model. A chunk was lost at both sites and then mended. The home reported no copy, and the old damage, until the next interval.

**Cause.** Each snapshot got one try at being copied, and the home's own damage had used it up.

**Fix.** A copy that the home refused, for damage or a quota, is tried again within ten seconds of that passing.

**Test.** `cases/homes/wrong-protection-disowns-mended-copy.py`.

**Cost.** Such a schedule reads the catalog every ten seconds.
