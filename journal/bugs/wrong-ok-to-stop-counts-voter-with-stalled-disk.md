# `ok-to-stop` counted a voter with a stalled disk

**Found by** a tester (a model) of the catalog. It passed a second voter of three, whose stop halted all changes.

**Cause.** A voter was sound if it had applied the latest entry, which it does from memory.

**Fix and cost.** It answers by [the test that decides its seat](hang-voter-with-stalled-disk-keeps-its-seat.md). A stall goes unseen for its first 20 s at most.

**Test.** The case of this name.
