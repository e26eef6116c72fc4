# An outage of DNS took down a site's only host

Found by a tester, a model. The fix for [a site's only named node](wrong-only-named-node-counts-as-up.md) caused it. `launch` hung, though every open connection worked.

**Cause.** With no other name to try, a failed look-up always counted, on the wrong assumption that a site rides out the loss of any one node.

**Fix.** It then counts only if two other nodes that are up have each of the node's roles.

**Test.** The case of this name.

**Cost.** An only named node that cannot be spared counts as up for as long as its open connections work.
