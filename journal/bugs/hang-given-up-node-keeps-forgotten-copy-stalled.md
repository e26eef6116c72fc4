# A forgotten copy never failed, if its source had given up a node

Found by a tester of the fixes, a model. [Remembering given-up nodes](../given-up-nodes.md) caused it.

**Cause.** A destination asks whether a stalled copy is still offered only if the source is certain that it lacks a chunk. A source with
such a node never was.

**Fix.** The error says when all the nodes that it names were given up, and the destination then asks too. As before, the copy ends only if
the source has no such job and spares nothing after a restore.

**Test.** The case of this name. **Cost.** A destination on 0.6.0 does not know the text, and waits until `job cancel` or the node's removal.
