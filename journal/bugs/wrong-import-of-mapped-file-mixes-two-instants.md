# An import of a mapped file mixes two instants

**Found by** a tester (a model). The case of this name has the steps.

**Cause.** A store to a page that is already dirty leaves the modification time alone.

**Fix.** The import asks for a read lease, which Linux refuses while the file is open for writing, and reads the file twice where none is granted.
Syncing the file first would also make the next store show, but not on a tmpfs, and it would wait for all of a fresh download.

**Still unseen.** On a tmpfs, a program that opens, maps, reads, writes and closes the file within the import.
