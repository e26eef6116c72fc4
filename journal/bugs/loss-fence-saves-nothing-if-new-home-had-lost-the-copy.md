# A fence trusted a copy that the new home had lost

**Found by** a tester (a model) of the fixes to pruning and fences.

**How it showed.** The new home was restored to before the last copy, and promoted an older one. The old home made no `fenced-…`, and `prune` deleted its last writes.

**Cause.** Word of what the promotion went on from comes after the fence has ended.

**Fix.** The flock remembers the snapshot that its fence relied on. If a fork leaves that out, nothing prunes it, and the bulletin saves it as `fenced-…`.

**Test.** `cases/homes/loss-fence-saves-nothing-if-new-home-had-lost-the-copy.py`.

**Cost.** None measured.
