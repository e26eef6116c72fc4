# A restore let a removed node back in

Found by the leads tester, a model. The node had joined and been removed after the backup. It started, was admitted, and
served the whole catalog.

**Cause.** Each node replaced its saved list of refused keys with the catalog's.

**Fix.** The list only grows, and a restored catalog takes in every node's.

**Test.** `cases/catalog/leak-restore-readmits-removed-node.py`.

**Cost.** None.
