# `stop --timeout` never ended for a QEMU that had yet to answer a new agent

Found by a tester, a model. The flock's other guests shut down and stayed off. 0.6.0 has it too.

**Cause.** A new agent holds a VM's turn until its QEMU answers. A shut-down's time began only once it had that turn.

**Fix.** A shut-down first waits for such a guest, outside the turn and within its limit. If that runs out, the guest has been asked nothing, so nothing is undone for it.

**Option that lost.** Having the new agent wait outside the turn. The restart that follows a failed `stop` would then hold it in the same way.

**Test.** The case of this name. **Cost.** None.
