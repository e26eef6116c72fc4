# A renumbered site never came back

Found by a tester, a model. The fix of `promise-rejoin-address-acts-at-once` caused it.

**How it showed.** Every voter was given a new address, and all restarted on a network that lacked the old ones. No catalog formed.

**Cause.** A node recorded its new address only once it had a catalog, and voters knew each other only by the old ones.

**Fix.** A repeated join records `next_address` beside the address in use. Every node keeps both for each catalog node in its own
folder, and dials both at once. The TLS name tells whether the right node answered.

A voter no longer listens at its former address. That had also kept a voter from starting whose port went from P to P-1, since its
API then wanted P. One of fewer than three voters now changes its address at once only while the site has a node of an earlier release.

**Test.** `cases/catalog/hang-renumbered-site-never-comes-back.py`, and
`node_retiring::most_voters_get_new_addresses_at_their_next_start_and_no_sooner`.

**Not taken.** Undoing the earlier fix, which would let a playbook stop the catalog before it had restarted anything.

**Cost.** An optional field in a node's record. A node that is stopped from before the joins until after every voter has moved must
repeat its own join, and so must one of 0.6.0 if all voters move at once.
