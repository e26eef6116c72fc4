# A drain left a waiting VM stopped when its new host died

Found by a tester, a model, in [the fix that lets a drain reassign such VMs](promise-drain-skips-guest-whose-boot-is-put-off.md). A third host was up, but the VM ended with none, and the job's error did not name it. No release has it.

**Cause.** The job withdrew the VM from the dead host, and then assigned the VMs that had none. It still had another guest's berth, and a job with berths assigns only the VMs in them.

**Fix.** The VM [changes hosts in one transaction](hang-drain-holds-flock-when-waiting-vms-new-host-dies.md), which has the cost.

**Test.** The case of this name.
