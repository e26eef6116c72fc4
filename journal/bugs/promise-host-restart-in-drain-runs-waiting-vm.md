# A host that restarts during a drain runs a waiting VM

**Open.** Found by a tester, a model, in [the fix that lets a drain move waiting VMs](promise-drain-skips-guest-whose-boot-is-put-off.md). The VM boots before the put-off guest that it comes `after`.

**Cause.** Reassigned VMs are started only once the running guests have been carried. Until then nothing tells a restarted agent that the other guest's boot was put off.

**Not tried, for lack of time.** Recording that in the new assignment.

**Test.** The case of this name, which is expected to fail.
