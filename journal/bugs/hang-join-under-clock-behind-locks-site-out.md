# A join under a clock far behind locked the site out

**Found by** a tester (a model) of the fixes to restores. A link node whose clock was three years behind gave itself a certificate that had expired.

**Cause.** Only a renewal kept the later end.

**Fix.** No certificate that a node issues ends before its own, at a renewal, a join or a restore. It costs nothing.

**Test.** The case of this name.
