# Mending one snapshot took the others off `damaged`

Suspected by a model that read the code, and reproduced by another. With a node given up, a `verify` of a mended snapshot emptied `damaged`. Another
snapshot, whose chunk that node had already denied, was then said to be out of reach.

**Cause.** Finding one state whole cleared all of the flock's roots at fault, and with them [the proofs](wrong-proven-loss-is-unlisted-once-a-node-is-given-up.md).

**Fix.** Proven roots stay, unless that state has them or nothing else is listed.

**Test.** The case of this name.
