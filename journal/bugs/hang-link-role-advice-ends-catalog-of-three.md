# The advice for a lost link node stopped a catalog of three voters

Found by a tester, a model. The manual said to give "any surviving node" the link role and restart it. With one of three voters lost, restarting another stopped the catalog for good.

**Cause.** A restarted voter of three needs both others. [The advice](hang-site-that-loses-its-only-link-node-takes-no-other.md) had been tried only with four catalog nodes.

**Fix.** No code changed. The manual then said to choose a node that does not vote, and still says never to restart either of the two voters. [A site with no other node](hang-site-of-three-nodes-cannot-replace-its-link-node.md) took another fix.

**Test.** The case of this name follows that advice, so it passes on earlier builds too.

**Cost.** None.
