# A lost chunk that an export missed was not fetched while a node was down

Found by a model that read the code. The export failed after two minutes, although the paired site had the chunk.

**Cause.** An export had the site look into a chunk only if that was certainly absent. With an owner down, its read gives an error instead.

**Fix.** A read that fails raises the doubt too.

**Test.** The case of this name. **Cost.** The snapshot's maps are checked after any read that the storage nodes could not answer.
