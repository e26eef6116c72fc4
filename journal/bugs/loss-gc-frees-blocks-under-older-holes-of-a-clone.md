# `gc` freed blocks under a clone's older holes

A tester (a model) found it while trying to break [another fix](loss-gc-frees-compacted-blocks-under-older-holes.md).

**How it showed.** Once the original was deleted, a block of the clone never filled.

**Cause.** The pin belonged to one flock.

**Fix.** There is one for the site, which lasts until no flock has holes.

**Test.** The case of this name.
