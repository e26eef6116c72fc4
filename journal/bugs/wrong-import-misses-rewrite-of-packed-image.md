# An import misses the rewrite of a packed image

Open. **Found by** a tester (a model). The case of this name has the steps.

**Cause,** reasoned and not confirmed. The packed file is compared only once it has been unpacked.

**What to try.** Keep it open, and compare it in `confirm`.
