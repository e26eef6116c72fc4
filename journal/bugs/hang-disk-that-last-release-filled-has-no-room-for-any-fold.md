# A disk that 0.8.0 filled has no room for any fold

Open. **Found by** the model that fixed [the commoner form](hang-site-that-last-release-filled-with-journals-stays-full.md). Four guests had 48 MiB of journals that come to 12 MiB. After the upgrade `snapshot` says that the disk is full. Nothing is lost.

**Cause.** A journal is freed only by a whole fold, each needs 3 MiB, and the start frees 2 MiB.

| Option, unbuilt | Why it lost |
|---|---|
| Let folds have all that is free, not half | 2 MiB is still too little |
| Fold a little at a time | Each step stores as much as it frees, overwritten blocks included, so it needs collection between steps, and that needs room too |
| Punch overwritten entries out of a segment | Recovery takes a gap for damage, so it needs a new format |

**Test.** The case of this name. Its control, where the disk has room, passes.
