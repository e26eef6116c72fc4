# The source collected a round that was still crossing

**Found by** the tester of moves and the link (a model), once.

**How it showed.** After a hand-over had overtaken an unfinished round, `prune` and `gc` at the source deleted chunks that the destination was fetching.

**Cause.** A job has one pin, and each round replaced its roots. Only the round's snapshot kept the earlier ones, and that can be pruned.

**Fix.** The pin keeps the roots of last changes that are not known to have arrived, until the job ends or a later round has.

**Test.** The case of this name.
