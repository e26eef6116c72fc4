# A new link node granted a lock over the site's maximum

**Found by** a model, by reading. 0.8.0 has it too (K97).

**How it showed.** A site had `lock_max_s = 3600` on its link node. Another node took that role, and granted up to 366 days. So would a node whose folder was rebuilt.

**Cause.** The setting was only in each node's own file.

**Fix.** A link node that has the setting records it in the catalog with its key, and one that has none goes by that. The record ends when the node of that key starts without the setting. A rebuilt folder has a new key, and so leaves it alone.

**Option that lost, unbuilt.** Keeping the record for good would make taking the line out do nothing.

**Test.** The case of this name. It does not rebuild a folder.

**Cost.** If the node that recorded it is lost, only a new setting changes the maximum.
