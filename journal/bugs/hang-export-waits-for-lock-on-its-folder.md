# An export waited for ever if its caller had locked the folder

Found by a tester of the clients, a model. `flock DIR flockshift export … DIR` fetched everything and then hung.

**Cause.** The fix for [`loss-export-replaces-files-without-force`](loss-export-replaces-files-without-force.md) locked the user's own folder.

**Fix.** The export locks a file of its own in the folder, and deletes it afterwards. Whoever was waiting sees that the name has gone, and starts again.

**Not chosen.** A deadline on the folder's lock. The script would then fail instead of hanging, and it worked with 0.6.0.

**Test.** `cases/disks/hang-export-waits-for-lock-on-its-folder.py`. `forced_exports_that_overlap_…` in `crates/image/src/export/folder.rs` covers the lock.

**Cost.** A crash can leave an empty `.partial-lock`, which the next export deletes.
