# `snapshot` and then `prune` deleted the only sound snapshot

Found by a tester, a model. With the present state known to be damaged, `snapshot` and at once `prune --keep-last 1` left only the new, damaged snapshot.

**Cause.** [The earlier fix](loss-prune-keeps-damaged-snapshot-instead-of-sound-one.md) read only the list of damaged snapshots, which a new one joins a moment later.

**Fix.** While the present state is damaged, no snapshot after the newest examined one takes another's place, or is deleted unless it is known to be unfit. If that one is unknown or deleted, this holds for all.

**Test.** The case of this name.

**Cost.** A `prune` in that moment deletes fewer snapshots, or none.
