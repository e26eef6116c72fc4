# A queued move outlived a promotion

Found by the `moves` tester, a model.

**How it showed.** A move queued behind an arrival went on after `promote`, with nothing guarding the flock. After an `rm` it ran for ever and locked the other site's copy.

**Cause.** `promote` cleared `moving`, on the assumption that the new term overrules the move. That holds only once it has handed over.

**Fix.** `promote` fails a move that has not handed over, in its own transaction.

**Test.** `a_promotion_ends_the_move_and_the_fence_whose_disks_it_sets_aside` in `crates/flock/src/transfer/answer_tests.rs`.

**Cost.** None known. Speed was not measured.

<!-- area: homes -->
