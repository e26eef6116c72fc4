# A damaged label kept a node from starting

Found by a model that read the code.

**Cause.** Any other bytes in a data folder's `owner` or `authority.pem` were taken for another node's or site's.

**Fix.** A label that names no node, or is no certificate, counts as missing and is written again. After a damaged `owner` the node catches up as
on an empty disk. A label that gives an I/O error, or that damage has turned into another good one, is still refused, since the disk may
be another's. Deleting it lets the node start.

**Test.** `node_folders::a_node_whose_labels_are_damaged_starts_and_writes_them_again`.

**Cost.** None.

<!-- area: storage -->
