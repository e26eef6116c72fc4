# A node with a new folder counted towards the majority of witnesses

Found by a tester, a model. Of three nodes one was rebuilt, one had missed a pairing and one was down. The first two freed a flock that had moved away.

**Cause.** Every node that had reported counted against those that had not.

**Fix.** Only [the backup's own machines](promise-rebuilt-site-takes-new-folders-word.md) count.

**Test.** The case of this name.

**Cost.** Flocks wait for `node remove --force` whenever half of those are lost, however many others report.
