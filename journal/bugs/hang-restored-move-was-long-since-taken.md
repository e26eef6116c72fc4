# A restored move waits for ever for a destination that took it long ago

Found by the checker, in two of its first dozen restores of a backup made under load. The move showed as `running`, and its
flock could be neither moved nor removed until someone cancelled it.

**Cause.** The backup had the move before its hand-over. The destination reported it as taken, in a round that the source had
never heard of, and the source went on waiting for its own. Usually the flock's later term fences the source and so ends the
job. Here the flock had come back.

**Fix.** A move that has yet to hand over fails when it hears that it was taken. Who has the flock is left to the terms, as before.

**Test.** The case of this name. A first version, with `--when complete` and no write, passed without the fix.

**Cost.** None.
