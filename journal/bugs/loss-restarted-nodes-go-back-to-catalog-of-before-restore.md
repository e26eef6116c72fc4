# After a restart, nodes follow the catalog of before a restore

**Open, and fixed in part.** Found by a tester of the fixes, a model. After a restore on one of five voters, the whole site restarts, and the other four come up first and elect a leader.
The storage nodes followed it, and deleted every copy of the journals written since. 0.6.0 passes, probably because its nodes do not look for a catalog among the spares.

**Cause.** A node forgets at a restart which term it had reached, and takes any leader while it knows none.

**Done so far.** A storage node keeps the latest restore that it has seen, and deletes no segment on the word of an earlier catalog. The segments now survive, and
a `stop` succeeds where it reported lost writes. The case still fails: the disk is not served within 30 s. Whether the write can then be read was not checked, and no model covers the rule yet.

**Left to try.** Following no leader from before the saved term, on every node. That also stops the old catalog's collection, but giving a restore up for the old voters then needs a step of its own.

**Test.** `cases/loss-restarted-nodes-go-back-to-catalog-of-before-restore.py`, expected to fail.

**Cost.** If a restore is given up, orphaned segments stay until the next one.
