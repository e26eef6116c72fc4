# A move that a failover overtook showed as `cancelled`

A model saw it under load, and the case was written from the code.

**Cause.** A source withdraws a hand-over once it knows of a later term. The destination answers every withdrawal with `cancelled`, which the source took as the outcome.

**Fix.** If the source withdrew because of a later term, the move fails and names the site that promoted the flock.

**Test.** The case of this name.
