# Downtime left out a stop that a cut link had undone

**Found by** the tester of recorded histories (a model).

**How it showed.** A guest was out for 11.2 s and then 0.2 s, and the plan's worst outage was 0.4 s.

**Cause.** Each stop overwrote the time of the last, and a restart kept nothing.

**Fix.** A restart adds its outage to the move, whose downtime is the sum. A plan adds those of a flock's earlier attempts.

**Test.** The case of this name.
