# A guest that slept through a live move never woke

Found by the tester "guests", a model. A guest that was suspended to RAM was moved or drained under QEMU 7.2. It showed
as running, and never ran again.

**Cause.** `stop` does nothing to a sleeping guest in that release, and the destination took it for one that runs.

**Fix.** `Guest::hindrance` is asked when the move begins, in each round, before the pause, and once more after `stop`,
since the guest may have fallen asleep just then. The move fails, and the guest sleeps on.

**Test.** `cases/guests/hang-sleeping-guest-never-wakes-after-live-move.py`. The bug showed in only half of its runs.

**Cost.** A sleeping guest cannot be moved live or drained. The pause has two more calls to QEMU, not measured.
