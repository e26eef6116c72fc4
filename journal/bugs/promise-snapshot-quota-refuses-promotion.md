# A full quota of snapshots refused a promotion

Found by a tester, a model. The manual lets a quota refuse `promote` only for the VMs. 0.6.0 has it too.

**Cause.** The check counted `before-promote-…`, which saves the writes that are replaced.

**Fix.** It leaves the flock's snapshots out.

**Test.** The case of this name. **Cost.** Each such promotion can put the project one more snapshot over its quota.
