# A dry run was ready for a guest whose move is always refused

**Found by** a tester (a model).

**Cause.** Only the move itself asked whether a guest writes to a disk that is not the flock's.

**Fix.** The dry run of a copy, move or evacuation asks too, while its hosts fold. A host that is silent fails nothing.

**Test.** The case of this name.
