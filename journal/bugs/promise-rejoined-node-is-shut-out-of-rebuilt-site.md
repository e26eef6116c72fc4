# A node with a key newer than the backup was shut out of the rebuilt site

**Found by** a tester (a model) in the new [enrolled keys](../enrolled-keys.md). The node was removed and joined again after the backup, and was off during `site init --backup`. It neither came back nor could join. No release has this bug.

**Cause.** The backup bound its name to its old key, and only an enrolled key could correct that.

**Fix.** A restored site enrols a key that has a [reference](loss-rebuilt-site-does-not-hear-lock-that-newer-node-keeps.md), and the name and address of a member that has been neither heard since the restore nor revoked.

**Cost.** Whoever has both the lost link node's key and the address of such a missing member can take its place. At another address, or with no reference that counts, the node needs `node admit`.

**Test.** The case of this name.
