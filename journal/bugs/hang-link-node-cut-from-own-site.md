# A link node that was cut off from its own site stalled moves to it

Found by the tester "history", a model. The node still answered the other site's probes, so a third of that site's jobs
went on sending it letters that it could not act on.

**Cause.** A link node counted as well if it answered probes.

**Fix.** When a call is slow, or is refused for lack of data, the caller asks which link nodes that site counts as down
(`link.wan.absent.v1`): first the node itself, then two others. A node answers only after a read of its catalog. One
that is named is passed over, and its calls are ended, until it is no longer named. See [link paths](../link-paths.md).

**Test.** `cases/moves/hang-link-node-cut-from-own-site.py`, which needs a firewall.

**Cost.** A new call, at most every 2 s for each partner while calls to it last over half a second.
