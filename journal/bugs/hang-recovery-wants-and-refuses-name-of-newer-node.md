# A restore cannot be given up once a node has joined

**Found by** a tester (a model) of the operator's tools. Step 3 of "Giving a restore up" refused the name of a storage node that had joined the restored catalog.

**Cause, fix and cost.** As for [a recovery from an older log](hang-recovery-from-older-log-refuses-name-of-lost-node.md).

**Test.** The case of this name.
