# A mended voter counted as a dead spare

**Found by** a tester (a model) of the catalog. A voter that died was not replaced, though the node that had lost its seat to a disk fault was well again.

**Cause.** The leader called such a node dead for ten minutes, and asked it nothing meanwhile.

**Fix.** It tries the node again as soon as there are too few others for the seats.

**Cost.** With no other spare, a node that stays broken is added and dropped as a learner once a minute.

**Test.** The case of this name.
