# A third site with a copy heard nothing once the flock had moved

**Found by** a tester (a model) of plans and protection.

**How it showed.** North still said that the flock ran at east, and its failover of west omitted it.

**Cause.** The list of holders stayed at the old home, and a bulletin carried no term.

**Fix.** [Copies converge](../standby.md#copies-converge): the list travels with every letter, and a new home tells everyone on it.

**Test.** The case of this name.

**Cost.** One more letter to each holder after each move.
