# A drain waits for an empty node that is off

**Found by** a model that tested restores. A node was drained and switched off before the backup. After the restore, no other drain ended.

**Cause.** A restore forgets that a node is empty, since it may have been taken back since. The site then waited for its word, as for a drain that is under way.

**Fix.** The record keeps that the node had been empty. While such a node is down, the site waits for it only until the flocks have been checked, and then while one lacks a chunk that it may have. Look-ups still count it, and removing it still needs every chunk to be found elsewhere.

**Test.** The case of this name.

**Cost.** A field in the `departure` record.
