# A recovery says that a renumbered node has the link role

**Found by** a tester (a model) of the operator's tools. A running node had been given a new address by `node join`. `site recover` gave it the link role and named nothing to start, and no API came up.

**Cause.** A node takes that role without a restart only at the address that it runs on.

**Fix.** The command lists the node under `to_start` if it cannot connect to it at its new address.

**Test.** The case of this name.

**Left.** A node that listens on every address answers at both, and is not listed. A restart mends it.
