# A restore revives a pairing that the other site ended

Open. A tester (a model) of restores found it.

**How it shows.** East unpairs west while west's `--dir` is full. West loses its catalog, is restored, and trusts east again. The restore says so, and east still refuses west.

**Cause.** Only the site that is asked waits for its nodes to store the withdrawal. The other records it as it ends the pairing, which closes the connection that could confirm it.

**Why it stays.** No fix was built. The other site would have to store the withdrawal on its nodes when it agrees, and undo it if the unpairing is then called off. Nodes never forget one, so that takes a new kind of record.

**Test.** The case of this name, which is expected to fail.
