# A restore let in a link node that had confirmed its own removal

**Found by** a tester (a model), losing the catalog just after a reply.

**How it showed.** The removed node served again after a restore from an earlier backup.

**Cause.** A key is revoked 2 s after its node's removal, or once a voter has lost its seat. The command cannot wait for that at the removed node itself, and waits only 6 s for a voter. What it had the storage nodes remember then lacked the key.

**Fix.** They also remember the keys of nodes that are enrolled, no longer listed and [without a seat](hang-join-of-removed-voter-stops-the-catalog.md), as `leaving`. A restore revokes those. Such a node can no longer join again under its old key.

**Rejected.** Refusing those keys at once could shut out a voter that the catalog still needs.

**Test.** The case of this name.

**Cost.** A node that joins within that time gets a new key, as it would just after.
