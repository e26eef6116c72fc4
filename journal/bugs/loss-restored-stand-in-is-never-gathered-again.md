# A restored stand-in was never gathered again

A tester (a model) found it by crossing salvage with restores.

**How it showed.** After the middle of three sites was restored, the third never filled its holes.

**Cause.** The backup's stand-in had been collected. That passed for a loss of the data, which ends a need.

**Fix.** If the origin is whole, only the stand-in is dropped, and it is gathered afresh.

**Test.** The case of this name.
