# A cancelled move leaves its destination past the disk quota

A tester, a model, shrank a flock that had a large copy at the destination, began to move it, imported another there and cancelled. The project had 16 MiB under a quota of 10.

**Cause.** While the move was expected, only its own size counted, and not the copy's.

**Fix.** `Flock::keep_room` keeps the larger.

**Test.** The case of this name.
