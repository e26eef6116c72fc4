# A promotion left a home writing that was not paired with the promoted site

**Found by** a model, as a cost of [the census](../census.md).

**How it showed.** In a chain of three sites, the last promoted its copy, and the first ran on.

**Cause.** Only the promoted site told of its term, and only to its partners.

**Fix.** [Every holder passes a promotion on](../standby.md#copies-converge). The job still waits for a pairing, since only the old home can say that it has stopped.

**Test.** The case of this name.

**Cost.** None. If every site between the two is lost, both write until they are paired.
