# An import misses the rewrite of a packed image

**Found by** a tester (a model). The case of this name has the steps.

**Cause.** The packed file was compared only once it had been unpacked.

**Fix.** It stays open and locked, and is confirmed with the other files.
