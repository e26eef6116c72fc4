# A drain after a restore left a newer backup's journal behind

**Found by** a tester (a model).

**How it showed.** After the older of two backups was restored, the three nodes with a flushed write's segment were drained and removed. The newer backup then gave old bytes.

**Cause.** A drain and `node remove` looked only at the segments that the present catalog lists.

**Fix.** Until the first `gc` after a restore, `node remove` refuses a storage node unless that says it has no segment. A copy elsewhere would not help, since the newer backup names the nodes.

**Test.** The case of this name.

**Cost.** Such a node needs `gc` or `--force`, also if it is merely off.
