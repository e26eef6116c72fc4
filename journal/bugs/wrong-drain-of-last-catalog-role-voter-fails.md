# The drain of the last voter with the catalog role failed

**Found by** a tester (a model) of the operator's tools. `node drain --wait` said that no catalog node was staying, and a storage node then took the seat.

**Cause.** `count_seats` had its own idea of who can vote, from before storage nodes did.

**Fix.** It uses `Node::can_vote`, at no cost.

**Test.** The case of this name.
