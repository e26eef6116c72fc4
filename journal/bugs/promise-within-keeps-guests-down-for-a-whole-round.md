# `--within` kept guests down for a whole round

Found by the `moves` tester, a model.

**How it showed.** A guest that outran the link was stopped and stayed down for 24 s while its backlog crossed.

**Cause.** Rounds that had stopped helping were taken to have caught up.

**Fix.** They have caught up only if the last took at most 4 s. Even then the hand-over waits at most 10 s for the last changes.

**Test.** `rounds_that_stop_helping_have_not_caught_up` in `crates/flock/src/transfer/rounds.rs`.

**Cost.** Such a flock lands incomplete, as the manual says.

A second reader found that the quick test covers only part of the cause, so `cases/moves/promise-within-keeps-guests-down-for-a-whole-round.py` stays too.
