# A live move resumed a suspended domain

Found by the tester "guests", a model. `virsh suspend` came while memory crossed. The domain was moved, and ran at the
destination.

**Cause.** A suspension was looked for only when the move began, and the agent's own pause made it forget who had paused
the guest.

**Fix.** `Guest::hindrance` looks in each round and before the pause. The agent leaves such a guest untouched, so it is
still suspended when the source takes it back.

**Test.** `cases/guests/promise-live-move-resumes-suspended-domain.py`.

**Cost.** None.
