# Usage and quotas leave out a VM's files

**Found by** a tester (a model). Under `--disk 8MiB` a project stored 80 MiB as files, and `usage` said 0.

**Cause.** Both sums went over disks alone.

**Fix.** Kernels, initrds and files count as disks do. A running total of an earlier release is counted again. An uploaded boot profile may be no longer than a host would read.

**Cost.** A project may be over its quota after the upgrade, by its files. Snapshots of earlier releases keep their recorded sizes for the quota.

**Test.** The case of this name.
