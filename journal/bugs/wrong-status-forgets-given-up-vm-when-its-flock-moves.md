# `status` forgot a VM that was given up once its flock moved

**Found** by a tester (a model). After an evacuation the VM was off and both sites were ok, in 3 of 3 runs.

**Cause.** The mark was in a table of one site.

**Fix.** It is in the flock's record and its bulletin. Every save drops the VMs that have been launched or removed.

**Cost.** None.

**Test.** The case of this name.
