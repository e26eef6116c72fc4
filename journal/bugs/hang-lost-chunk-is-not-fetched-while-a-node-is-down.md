# A lost chunk was not fetched while one of its owners was down

Found by a tester of the fixes, a model. A guest's read waited nearly 11 minutes, although the paired site had the chunk.

**Cause.** `pass` in `crates/flock/src/mend.rs` examined the flock before each fetch. That cannot be certain with an owner away, so the
round ended before it asked the other site. The survey after a loss and the check of a reader's doubt ended in the same way.

**Fix.** Only a record of damage needs certainty. Fetching and cutting again go by what seems absent, also for a flock that could not be
surveyed or a doubt that could not be settled. A flock that cannot be examined no longer ends the round for the others.

**Failed attempt.** Presuming as transfers do was not enough. An owner that has dropped a bad copy answers "unsure", so with the third
down nobody said "no". Mending now takes that for a denial. A read does so only after its 20 s: at once,
it gave up on a node that was just coming back.

**Test.** `cases/storage/hang-lost-chunk-is-not-fetched-while-a-node-is-down.py`, `cases/storage/hang-unrecorded-loss-is-not-fetched-while-a-node-is-down.py`
and `owners_that_lost_their_copies_are_believed_only_for_mending`.

**Cost.** A chunk that only the node that is down has may cross the link. The fetch still follows a search of 20 s for certainty.
