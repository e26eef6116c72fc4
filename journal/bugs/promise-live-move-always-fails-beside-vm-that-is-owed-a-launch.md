# A live move failed beside a VM that was owed a launch

A tester (a model) found it while trying to break this release's fixes of plans.

**How it showed.** After a failed start and a launch of one VM, every `move --live` failed.

**Cause.** Each move counted [owed](../what-is-owed.md) VMs among those that run.

**Fix.** It does so only for a flock that is stopped as a whole.

**Test.** The case of this name.

**Cost.** None.
