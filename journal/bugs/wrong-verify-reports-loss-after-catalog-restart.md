# `verify` reported a loss just after the catalog had restarted

Found by a tester of the fixes, a model. 0.6.0 has it too.

**Cause.** Until their heartbeats arrive, storage nodes count as down. With several down, `verify` asked none of them before it reported a chunk.

**Fix.** It searches for such chunks for 2 s. If they are found, the answer is `unavailable`.

**Test.** `cases/storage/wrong-verify-reports-loss-after-catalog-restart.py`.

**Cost.** With several nodes really down, each batch that lacks a chunk takes 2 s longer.
