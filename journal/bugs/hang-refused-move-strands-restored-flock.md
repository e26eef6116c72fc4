# After a restore, a flock whose move had been refused was a copy at both sites

Found by `crates/flock/tests/restore_model.rs`. West refused a hand-over, and east took the flock back. East was restored
from an earlier backup before west had heard of that. West's term then fenced east.

**Cause.** A site kept the term of a hand-over that named it, even if it had not taken the flock.

**Fix.** It passes over such a term (`Standing::is_untaken`), which is no different from losing that part of the letter. A
site that has been restored itself still keeps it until its first `gc`, since it may have taken the flock and forgotten.

**Wrong guess.** The first rule held only for a term with the same count of promotions. The model found a path of 25 steps on
which west had missed the promotion that confirms a restored flock.

**Test.** The model, which now owes the flock back whatever west has heard, and catches the old rule as `LearnUntakenTerms`.
It had dropped the mutant `IgnoreUnsettledMoves`, which it could not catch while every answer was acted on at once. West may
now act on an answer late, and that mutant gives two writers.
`only_a_restored_site_believes_a_hand_over_that_it_has_no_record_of_taking` in `crates/flock/src/protect/tests.rs` runs the
rule on a catalog.

**Cost.** None.

<!-- area: moves -->
