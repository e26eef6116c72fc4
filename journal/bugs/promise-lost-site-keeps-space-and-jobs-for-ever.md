# A lost site kept space and jobs for ever

Found by the `newcomer` tester, a model.

**How it showed.** After taking over from a site that never returned, deleting the flock freed nothing. The `promote` job also stayed stalled.

**Cause.** The promoted schedule at once offered a copy to the lost site. An offer with no answer may have arrived and been cloned, so its data is pinned until that site says otherwise.

**Fix.** A scheduled copy offers nothing until its destination has answered another letter. If it ends before that, its pin goes with it. Dropping the pin of an offer that has left was rejected, since it could take the data from under a clone.

**Test.** `a_scheduled_copy_to_a_site_that_never_answered_keeps_nothing_once_cancelled` in `crates/flock/src/protect/tests.rs`.

**Cost.** One more round trip and one optional field for each scheduled copy.

**Still open.** A copy that was under way when the site was lost, or that was started by hand, keeps its data, and the `promote` job stays stalled. Both end only with `site pair --replace`.
