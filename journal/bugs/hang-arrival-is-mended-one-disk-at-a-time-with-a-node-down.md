# With a node down, an arrival is mended one disk at a time

Found by a tester, a model. Three damaged disks took about 475 s, against 17 s with all nodes up. It is what [a fix](hang-arrival-is-not-mended-with-a-node-down.md) leaves.

**Cause, by the code.** A look ends at the first disk for which it cannot be certain, and then rests ten times as long as it waited.

**Fix.** [One mender](../salvage.md#one-mender) serves whole and arriving flocks. Fetching no longer rides on the look for proof, and covers every disk.

**Test.** The case of this name.
