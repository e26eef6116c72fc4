# A removed voter that kept its seat joined a site with locks

**How it showed.** With one voter of three down, another was removed by force. A token alone brought it back, with more roles.

**Cause.** Its key still counted as enrolled, since the catalog needed its vote.

**Fix.** No machine joins under a removed voter's name until its seat is gone. See [the decision](../blind-restores.md).

**Test.** The case of this name.
