# A power cut made a node vouch for a chunk that it could not read

Found by the model that fixed [the same loss for a restart](loss-restart-forgets-unreadable-chunk.md). An import that was meant to mend the snapshot was acknowledged, and could not be exported.

**Cause.** The list of unreadable copies was synced only every 10 s.

**Fix.** The request that meets the error syncs the list and its folder before it is answered. A lock keeps the periodic rewrite from dropping that entry.

**Test.** The case of this name. It stands in for the cut by killing the node, and deleting the list unless strace saw it synced.

**Cost.** Two syncs for each such request. At first they were made for each copy, which [slowed `verify` badly](hang-verify-crawls-while-a-node-lists-unreadable-copies.md). A disk that cannot write the list still forgets the copy at a restart.
