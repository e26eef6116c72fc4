# A snapshot was called lost while nodes that were given up had it

Found by a model, while fixing [the same for an owner that restarted](loss-ten-minutes-down-gives-up-the-last-copies.md).

**Cause.** An owner that was paused or cut off does not know what it missed. Only the other two did, and they were down. After ten minutes
both were given up, and no read asked them any more. So the survey named the snapshot as damaged. By the code, a fence took such a chunk
for certainly lost too, which let `restore` give up writes over it.

**Fix.** [The layout remembers what such a node may have](../given-up-nodes.md). Reads, exports and fences name the node. `status` says
`at_risk` and names the snapshot and the nodes, and lists it as damaged only once they have answered or are removed. That does not depend
on the order in which owners die, restart and are given up.

**Test.** The case of this name, and `crates/flock/src/mend/tests.rs`.

**Cost.** A real loss in a dead node's partitions is listed under `damaged`, and writes over it can be given up, only after
`node remove --force`. Each absentee adds about 700 bytes to the layout, and its return one more version.

**What is left.** [A boot profile that is out of reach is dropped](promise-boot-profile-on-given-up-node-is-dropped.md).
