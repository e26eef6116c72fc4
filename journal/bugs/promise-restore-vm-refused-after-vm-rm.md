# `restore --vm` was refused after a VM that it started after was removed

Found by the tester `connectors`, a model. Every snapshot older than the removal was refused for that VM, and each
refusal left a snapshot behind.

**Cause.** The VM came back with its whole `after` list, and the check before the snapshot did not foresee the refusal.

**Fix.** Names that the flock does not have are dropped, as `vm rm` does. The real edit is rehearsed before any snapshot
is taken.

**Test.** The case of this name.

**Cost.** None. Bringing a removed VM back does not put it back into the others' lists.
