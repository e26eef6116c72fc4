# Writes wait for the top page of an arriving disk

Open. **Found by** a model that read the code. The source went down before the top page of a moved disk's map had crossed. Writes stopped after 63 MiB. Nothing is lost.

**Cause.** A fold adds its patches to that page, and writers wait once 64 MiB are unfolded.

**A fix to try.** Send each disk's top page before the hand-over. [A second map over the root](../folds-without-the-link.md) would also end the bound of 65,536 sectors written into missing blocks. Neither was attempted.

**Test.** The case of this name. It misses the bug when the page wins the race.
