# A catalog node that was given up for lost confirmed changes until it heard of the restore

It is what remained of [the second site](loss-removed-catalog-node-returns-as-second-site.md), which a tester, a model, found.

**Cause.** Old voters that were a majority of their own catalog served as soon as they started, and first asked another node after 5 s. Their API confirmed
changes meanwhile, which the site then lacked. A node that followed no leader at that moment had nothing to tell them.

**Fix.** A leader that no other has served since its start first asks every node of its catalog, and each answers with the latest restore that it knows of.
A voter that knows of a later restore than its catalog's serves nothing. See [the design](../returning-voters.md).

**Test.** The case of this name, `cases/storage/loss-returning-rack-confirms-flushes.py`, the catalog's `restore_model.rs`, and
`a_voter_that_returns_serves_nothing_once_any_node_tells_it_of_a_restore`.

**Left.** A node [that can reach nobody](loss-cut-off-catalog-node-confirms-after-restore.md), and [one on 0.6.0](loss-last-releases-catalog-node-confirms-after-restore.md).

**Cost.** After an outage of the catalog, one connection from its leader to each node, and up to 3 s more if any node is silent.
