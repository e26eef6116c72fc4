# A flock that had moved away and back since the backup was a copy at both sites

Seen in passing with [another fix](hang-restored-move-was-long-since-taken.md), whose case allowed for it, and shown by a model that fixed it.

**Cause.** The letter that ends a move carries the term in which the move began, and a notice the term in which it fell due. Both are repeated until they are answered.
So the move back told the restored site that the flock lived at the other, and fenced it.

**Fix.** A flock that awaits confirmation takes terms only from the answers to its own letters, and from offers and hand-overs, which are written afresh each time. It also heeds
[news of a promotion](promise-restored-site-undoes-promotion-that-it-was-told-of.md).
It writes nothing meanwhile, and is confirmed only after such an answer from every paired site.

**Test.** The case of this name, `a_restored_flock_is_fenced_by_an_answer_and_not_by_a_repeated_letter`, and `crates/flock/tests/restore_model.rs`,
which had assumed that no letter outlasts a restore. The other case no longer allows for it.

**Cost.** A restored site that cannot dial the other shows a flock that has left as waiting, and not as a copy.
