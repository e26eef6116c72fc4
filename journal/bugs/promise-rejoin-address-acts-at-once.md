# A new address took effect before the node listened there

Found by the tester "operator", a model.

**How it showed.** Repeating `node join` on two of three voters stopped the catalog.

**Cause.** The join wrote the address into the live record.

**Fix.** A known node's record keeps its addresses and roles, and the node records the new ones when it starts. A voter also
answers at its former address for that run, or a majority that restarted together could never record anything. One of fewer than
three voters still changes its `--address` at once, since it may lose the old one and have no catalog to tell.

**Test.** `node_retiring::most_voters_get_new_addresses_at_their_next_start_and_no_sooner`.

**Cost.** An optional field in the join request.

<!-- area: catalog -->
