# A restored site misses a pairing whose witness falls silent

**Cause.** A pairing could be seen by one storage node alone, and flocks wait for all storage nodes but one.

**Fix.** The name travels with the roster, which every restore finds. See [remembering pairings](../remembering-pairings.md).

**Test.** The case of this name.
