# A rebuilt site deleted a locked snapshot

**Found by** a tester (a model) of the operator's tools. After `site init --backup` under a new name, `rm` deleted a snapshot whose lock every storage node remembered.

**Cause.** The restore read only its own folder. The others reported once they had found the catalog, which took a new join.

**Fix and cost.** The restore [asks every node that it has fenced](../what-nodes-remember.md). So does `site recover`.

**Test.** The case of this name.
