# A snapshot that was proven lost left `damaged` once a node was given up

Found by a tester of the fixes, a model. [Remembering given-up nodes](../given-up-nodes.md) caused it. `verify` also failed without naming the disk.

**Cause.** Each look at a damaged flock started afresh, and forgot that the node had denied the chunk while it was up.

**Fix.** The record says which roots were proven to lack a chunk, and those stay lost for as long as they are broken. `verify` again names
the disks that it cannot read, and says to start nodes that are down, as it does with several down.

**Test.** The case of this name.

**Cost.** If such a root's lost chunk is mended while another goes out of reach, it stays listed as damaged.
