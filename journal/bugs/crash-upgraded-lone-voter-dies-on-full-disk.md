# A lone voter with a full `--dir` stopped

Found by the recovery tester, a model. After an upgrade it exited at its first write, so nothing could be deleted. The
fix of `loss-single-voter-rolled-back` caused it.

**Cause.** The first write of the mark needs a block.

**Fix.** Without room it warns and goes on, and tries again at each write.

**Test.** `a_mark_that_finds_no_room_does_not_stop_the_catalog`.

**Cost.** A rollback to a time when that folder was full goes unnoticed.
