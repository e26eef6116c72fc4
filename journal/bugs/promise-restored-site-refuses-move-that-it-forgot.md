# A site restored from before a move refused its hand-over, and the source ran the flock beside a third site

Found by the model that fixed [the refusal for lack of a host](promise-restored-site-refuses-hand-over-that-it-took.md), and also by a tester, a model, which saw it on 0.6.0 too. A hand-over whose move has no record is refused, so this took no maintenance.

**Cause, fix and cost** are the same.

**Test.** The case of this name.
