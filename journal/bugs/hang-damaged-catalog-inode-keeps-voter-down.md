# A damaged inode of the catalog's file keeps a voter down

**Open.** Found by the tester, a model, that found [the same for a pack](hang-damaged-inode-keeps-node-down.md). The node exits at its start with "Bad message", as it does for a label.
By the code, so it does for a folder and for the store's `format`.
No data is lost, since the other nodes serve. The way out is to repair the file system or replace the disk.

**Cause.** The catalog sets an unreadable file aside by renaming it, and ext4 cannot rename or delete this one.

**Why it stays.** No fix was built. Renaming the whole folder was rejected on reading the code. The folder also has the files set aside earlier,
and the marks that keep a voter from overruling them, and those would have to reach the new folder in the same step.
A label that cannot be read is [refused on purpose](crash-damaged-label-keeps-node-down.md), since the disk may be another node's.

**Test.** The case of this name, which is expected to fail.
