# `vm add` grew a flock past the size that can move

Found by the tester `clients`, a model. Two imports made a flock of 14,400 disks, which no move would take.

**Cause.** Only the addition was sized.

**Fix.** Any edit that adds disks sizes the whole flock. One that is too large already can still be changed in other
ways.

**Test.** The case of this name.

**Cost.** None.
