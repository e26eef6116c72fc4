# A late report of a retired site stops a running flock

**Cause.** A node's folder names every site that was ever paired, and one that had been unpaired by force passed for news. Each restore also held collection up for it.

**Fix.** Reports and restores pass over sites that are gone. See [remembering pairings](../remembering-pairings.md).

**Test.** The case of this name.
