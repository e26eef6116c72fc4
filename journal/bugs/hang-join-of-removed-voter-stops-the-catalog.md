# Joining a removed voter again stopped the catalog

**Found by** a tester (a model), reading [a fix](promise-restore-readmits-link-node-that-confirmed-its-own-removal.md). No release had it.

**How it showed.** One of three voters was down. Another was removed by force, and kept its seat. Joining it again stopped the catalog.

**Cause.** That fix gave every removed node a new key at its join, which revoked the key that the voter was needed under.

**Fix.** A removed node that still votes joins under its old key, and so is not remembered as `leaving`.

**Test.** The case of this name.

**Cost.** A restore can [let such a voter in again](promise-restore-readmits-removed-voter-that-kept-its-seat.md), as it could before.
