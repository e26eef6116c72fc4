# `stop --force` left the guests of a stalled live move

Found by a tester, a model. With the link cut, the QEMU stayed, paused, and `launch` started a second beside it.

**Cause.** A berth keeps a guest whose launch has ended, and the move noticed the stop only once the other site had answered.

**Fix.** A forced stop first ends a move that has berths for the flock's guests.

**What lost.** Giving up only the berths. After a `launch` the move would have made new ones, and sent other guests' memory into
the QEMUs that the destination had half filled.

**Test.** `cases/guests/promise-forced-stop-leaves-qemu-of-stalled-live-move.py`.

**Cost.** None.
