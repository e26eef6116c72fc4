# A move stopped its guests for hosts that had no room

**Cause.** With `--disks-only` the destination did not look at its hosts before the hand-over, as any host used to do. Once full hosts took no more, the flock ran at neither site.

**Fix.** The destination first waits for room. It reserves none, so hosts that fill during the move still keep the flock waiting.

**Test.** The case of this name.
