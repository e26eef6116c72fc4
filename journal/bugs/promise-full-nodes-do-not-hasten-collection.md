# Full nodes did not hasten collection

Found by a tester, a model.

**How it showed.** With unequal disks a site refused imports, yet no cycle started early and no alert fired.

**Cause.** The coordinator judged the site by its own disk, and the alert by the sum of all.

**Fix.** Both go by the fullest node.

**Test.** `cases/storage/promise-full-nodes-do-not-hasten-collection.py`.

**Cost.** One question to each storage node every 90 s, and the metric `node_capacity_bytes`.
