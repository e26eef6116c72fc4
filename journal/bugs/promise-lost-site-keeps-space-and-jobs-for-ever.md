# A lost site kept space and jobs for ever

Found by the `newcomer` tester, a model.

**How it showed.** After taking over from a site that never returned, deleting the flock freed nothing. The `promote` job also stayed stalled.

**Cause.** The promoted schedule at once offered a copy to the lost site. An offer with no answer may have arrived and been cloned, so its data is pinned until that site says otherwise.

**Fix.** A scheduled copy offers nothing until its destination has answered another letter. If it ends before that, its pin goes with it. Dropping the pin of an offer that has left was rejected, since it could take the data from under a clone.

**Test.** `a_scheduled_copy_to_a_site_that_never_answered_keeps_nothing_once_cancelled` in `crates/flock/src/protect/tests.rs`.

**Cost.** One more round trip and one optional field for each scheduled copy.

**The `promote` job** can be [given up](promise-cancelled-promotion-still-fences-home.md) once its flock has been deleted while this site was its home. There is
then no second writer. If the flock moved on to a third site the job is still needed, and the cancel is refused. The
case of this name shows the first, and `a_promotion_can_be_given_up_once_its_flock_has_ended_here` both.

A copy that was already offered is [a bug of its own](promise-copy-to-lost-site-keeps-its-data.md).
