# With a node down, an arrival is mended one disk at a time

**Open.** Found by a tester, a model. Three damaged disks took about 475 s, against 17 s with all nodes up. It is what [a fix](hang-arrival-is-not-mended-with-a-node-down.md) leaves.

**Cause, by the code.** A look ends at the first disk for which it cannot be certain, and then rests ten times as long as it waited.

**No fix was tried.**

**Test.** The case of this name.
