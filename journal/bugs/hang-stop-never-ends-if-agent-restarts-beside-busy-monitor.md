# `stop --timeout` does not end if the agent restarts during it beside a QEMU that is held up

**Open.** Found by a tester, a model. It is what [a fix](hang-stop-ignores-timeout-for-guest-whose-monitor-is-busy.md) leaves.

**Cause, by the code.** The first agent has marked the guest as asked, so the failed `stop` starts it again. That start waits for QEMU without a limit, and the VMs after it wait too.

**No fix was tried.** A start that did not wait could leave off a guest that has obeyed unseen.

**Test.** The case of this name.
