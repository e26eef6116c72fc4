# A node behind a shut port was never replaced

Found by the crashes tester, a model. A firewall dropped what was sent to one storage node. `status` showed it as down,
but after 12 minutes it still owned its partitions.

**Cause.** `status` went by answers, and replacement by heartbeats, which the node could still send.

**Fix.** `node/src/fitness.rs` sends heartbeats only while the node can work. It asks other nodes to connect to it, and
stops while none can. Two must have tried, or one node that cannot dial out would take down all the others.

**Test.** `a_node_whose_port_is_shut_goes_down`.

**Not taken.** Asking only the voters. A site with one voter would have had a single witness.

**Cost.** A new call, `node.dial-back.v1`, and one TLS handshake for each node every 10 s. Nodes of 0.6.0 do not answer
it, and count as no witness.

<!-- area: storage -->
