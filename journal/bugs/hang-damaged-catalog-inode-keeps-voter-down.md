# A damaged inode of the catalog's file stopped its node

**Found by** a tester (a model) of an earlier release. With one flipped bit in that inode, the voter exited at each start.

**Cause.** ext4 answers `EBADMSG`, and only `EIO` on a read counted as an unreadable file. Giving such a file up also takes a rename, which ext4 refuses.

**Fix.** The voter treats it as any file that it cannot read: it is silent until the others have committed without it. It then renames the file's folder, and joins as one with an empty disk. Its mark is outside that folder, so it knows what it has forgotten.

**A wrong guess.** Renaming the folder was once rejected, since files that 0.7.0 set aside would have to move in the same step. Both callers have given those up by then.

**Rejected, unbuilt.** Numbered files. Each start would have to choose among them, and one that `fsck` had mended must never win.

**Cost.** The folder stays until the operator deletes it.

**Left.** A label that cannot be read is [refused on purpose](crash-damaged-label-keeps-node-down.md), since the disk may be another node's.

**Test.** The case of this name.
