# Importing again does not mend an arriving flock that was updated

Found by a tester, a model. The source had lost the one chunk of an `import --update`. The flock stays listed as damaged.

**Cause.** A fresh import cuts that block into another chunk. Cutting it anew from an equal disk is done only for states that have arrived.

**Fix.** [One mender](../salvage.md#one-mender) serves whole and arriving flocks. Arriving states are cut again too.

**Test.** The case of this name.
