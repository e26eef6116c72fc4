# A link node without a route stalled a third of guests' reads

Found by the tester "link", a model. Misses and tasks that fell to the node got no answer, and every retry had the same
key.

**Cause.** Only a node that did not answer was passed over. This one answered that the link was down.

**Fix.** As for [letters](hang-link-node-loses-its-route-to-the-destination.md). Misses, tasks and live memory all
choose among the nodes that have a route.

**Test.** `cases/moves/hang-link-node-loses-its-route-to-the-source.py`.

**Cost.** The reads that meet the fault first wait until the node has given up on the link. Not measured.
