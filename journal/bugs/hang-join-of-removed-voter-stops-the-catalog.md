# Joining a removed voter again stopped the catalog

**Found by** a tester (a model), reading [a fix](promise-restore-readmits-link-node-that-confirmed-its-own-removal.md). No release had it.

**How it showed.** One of three voters was down. Another was removed by force, and kept its seat. Joining it again stopped the catalog.

**Cause.** That fix gave every removed node a new key at its join, which revoked the key that the voter was needed under.

**Fix.** At first, a removed node that still voted joined under its old key. Now its join is [refused](leak-removed-voter-that-keeps-its-seat-joins-site-with-locks.md).

**Test.** The case of this name.
