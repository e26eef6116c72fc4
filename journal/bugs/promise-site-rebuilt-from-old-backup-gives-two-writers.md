# A one-node site rebuilt from a backup older than its pairing launched a flock that had moved

Suspected by a tester, a model, and shown by another that fixed it.

**Cause.** Flocks wait for most nodes to report the pairings in their folders. After `site init --backup` the only node had a new folder, and its empty report counted.

**Fix.** After that command, flocks also wait for a report from another node of the backup. With none left, `promote --force` is the way on, and `job ls` says so.

**Test.** The case of this name.

**Not taken.** Waiting only if the backup lists no paired site, which would miss a third site.

**Cost.** A site that has lost every node's folder takes one `promote --force` for each flock, even if it was never paired.
