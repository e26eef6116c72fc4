# `verify` and `gc` called a chunk missing that a given-up node had

Found by a model that read the code. `verify` said that the chunk had no good copy, and `gc` that it was on no node.

**Cause.** Neither thought of the nodes that it had not asked.

**Fix.** Both say that the chunk may be on those nodes. `verify` names all that are down or given up, in `may_be_on`, unless the state is proven to have lost a chunk.
`gc` names the absentees of the chunk's partition, and its stand-ins that are down.

**Test.** The case of this name, which has only a given-up node.

**Cost.** `gc` also says so of a chunk that the node had denied before it went.
