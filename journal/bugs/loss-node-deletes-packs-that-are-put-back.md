# A node deleted packs that were put back

**Found by** the tester of guests' disks and storage (a model).

**How it showed.** `packs` was moved aside for some seconds. With every file back, the node deleted them, and a saved snapshot was gone. 0.9.0 had kept them.

**Cause.** The health check made a new folder, and then dropped each chunk. A pack with no live chunk is deleted unread.

**Fix.** No folder is made in place of a missing one. Checkpoints list the packs that they account for, and any other is read before it is deleted. That also covers one pack that is away, and a number that is used twice. See [the decision](../files-that-are-away.md).

**Test.** The case of this name, and `crates/store/tests/store/returned.rs`.

**Cost.** A node whose `packs` folder is lost needs an empty one made by hand. A checkpoint grows by about 12 bytes a pack.
