# Under QEMU 9 or later, a guest that outruns the link is not slowed

Known since 0.6.0, and reproduced by a model under QEMU 10.0. The live move fails and says why, and the guest runs on.

**Is a promise broken?** Yes, one sentence. "The pause" in `docs/live.md` says that such guests are slowed by half, with no exception, though "What the
hosts need" gives this one. No move is promised to succeed, and P8 holds, also if a disk error fails the move.

**Cause.** QEMU's `auto-converge` [froze such a guest for good](../live-hold.md#from-qemu-9) when it was tried, since the agent does not read the stream between rounds.

**Options that lost.** `dirty-limit` needs KVM's dirty ring, and pausing the guest in slices would end the stream. Reading the stream all the time means holding
whatever the guest writes while the link is slow. A mistake in any of them risks a guest, where the bug costs a move.

**A first attempt, undone.** The agent stopped the whole QEMU with `SIGSTOP` for 10 ms of every 20, and left a mark for the next agent to continue it.
The case passed, and QEMU was seen stopped in 32% and 36% of samples. But an agent that was killed at such a moment took the guest with it, in both of two runs, of which the second's log was read:
"terminating on signal 1". The kernel hangs up on a process group that is orphaned while a member is stopped. QEMU would need a session of its own, which
running guests lack, and another user's QEMU takes no signals from the agent at all. A cgroup quota needs a delegation that hosts are not asked for.

**Fix.** The same slices, with both faults of that attempt removed. Each QEMU now has a session of its own, and one that an earlier agent started is an orphan already. A small process makes
the slices, and continues QEMU when the agent dies. If that process is killed too, this agent or the next does.

**Another user's QEMU,** as under `qemu:///system`, takes the signals since the service has `CAP_KILL`. A new action of the QEMU hook lost, since existing hooks would take it for a start.
`scripts/system/run.sh` checks that the service's rights stop and continue a domain under AppArmor. No whole move was run that way. The price is that a node's user can signal any process of its machine.

**Tests.** The case of this name, and `hang-slowed-guest-stays-stopped-when-agent-dies`, which guards against the first attempt's fault.

**Cost.** The guest's I/O and the sending of its memory are halved too.
