# A restart went to a host that could not start the guest

**Found** by a tester (a model). No guest ran, and the VM showed as served with no error, in 2 of 2 runs.

**Cause.** Placement checked no ability for `--disks-only`.

**Fix.** Hosts say whether a hook of theirs starts guests. A VM whose last host has one needs another, and the flock's bulletin carries that to other sites, where it is a preference.

**Cost.** Such a VM waits while no host with a hook is up.

**Test.** The case of this name.
