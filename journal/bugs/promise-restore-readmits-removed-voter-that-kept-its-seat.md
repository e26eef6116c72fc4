# A restore let in a removed voter that had kept its seat

**How it showed.** The removal was confirmed, every log was lost, and the node was a member of the restored site.

**Cause.** Such a voter could [join again under its key](hang-join-of-removed-voter-stops-the-catalog.md), so no node could remember that key as removed.

**Fix.** It cannot join until its seat is gone, and then gets a new key. So the nodes remember the old one before the removal is confirmed.

**Test.** The case of this name.
