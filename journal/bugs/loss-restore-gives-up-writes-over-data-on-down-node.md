# `restore` gave up writes over data on a node that was only down

Found by a tester of the fixes, a model. With one storage node down and another's disk replaced, the `salvaged-…` snapshot lacked two flushed writes.

**Cause.** [A fix for a waiting `stop`](hang-stand-in-down-wedges-stop-over-lost-block.md) had a fence take a presumed absence for a loss.

**Fix.** That part is undone. A fence gives up a write only if its block is certainly lost.

**Test.** The case of this name. **Cost.** `stop` and `restore` wait for the node.
