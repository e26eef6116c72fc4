# A restored snapshot stayed at one copy

Found by the leads tester, a model. It had been swept on two nodes while the third was down. After the restore it
verified, the site was healthy, and one lost disk destroyed it.

**Cause.** Repair skips what the node's last sweep condemned, and a restore left those marks in force.

**Fix.** A node ignores the marks of a sweep from before the restore, and compares all its partitions again.

**Test.** `after_a_restore_nodes_copy_back_what_they_had_swept`.

**Cost.** Garbage that some node still has is copied back too, until the next sweep. Each storage node keeps one more
watch on the catalog.

<!-- area: catalog -->
