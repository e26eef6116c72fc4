# A lost chunk that a fence missed was not fetched while a node was down

Found by a model that read the code. A guest wrote to part of a lost block, and its host died. `stop` stalled, although the paired site had the chunk.

**Cause.** A fence had the site look into a chunk only if that was certainly absent. A host that is alive hides this, since its own fold asks.

**Fix.** A fence raises the doubt for a chunk that is unfound too, unless the disk is still arriving.

**Test.** The case of this name. **Cost.** None.
