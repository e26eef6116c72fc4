# A rehearsal passed a flock whose copy lacked its running VM

**Found** by a tester (a model). It started nothing and said that the flock was stopped at home, in 3 of 3 runs.

**Cause.** It kept only the running VMs that the snapshot has, and took none for a stopped flock.

**Fix.** The row fails and names those that the copy lacks, and a failover's row notes them. VMs that are owed a start count as running for both.

**Cost.** None.

**Test.** The case of this name.
