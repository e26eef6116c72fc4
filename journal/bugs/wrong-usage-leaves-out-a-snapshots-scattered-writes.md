# Usage leaves out a snapshot's scattered writes

**Found by** a tester (a model). A snapshot of 63.25 MiB was billed as 32.

**Cause.** A map with patches only estimates its blocks.

**Fix.** The meter counts them. [The design](../counting-snapshots.md) has the options, the cost and what is left.

**Test.** The case of this name.
