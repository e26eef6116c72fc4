# A node saved snapshots in a store that had been replaced

**Found by** the tester of guests' disks and storage (a model).

**How it showed.** The node counted as down, and went on confirming chunks. After its restart the snapshots were damaged.

**Cause.** Only the health check looked at the folder, and clients still ask a node that is down.

**Fix.** The log checks the folder before each write, checkpoint and answer, and the open pack after each sync. See [the decision](../files-that-are-away.md).

**Test.** The case of this name, and `a_store_confirms_nothing_while_a_folder_is_away_and_goes_on_once_it_is_back`.

**Cost.** Two `statx` for each batch that is looked up, and five for one that is written.
