# A flock runs nowhere while a third site is cut off

**Found by** a reviewer (a model) of the changes to tests.

**How it shows.** East hands a flock to west, which is then restored. East does not take it back for as long as it cannot reach north.

**Cause.** [The census](../census.md) needs every paired site's own answer.

**Still open.** This was reasoned, and nothing was built. West cannot prove that it passed the flock to nobody: had it taken the flock and
moved it to north before the restore, east and west would have the very same records. So only north can tell, and if no site reaches north, no proof exists.

In this case west does reach north, so a proof does exist, but it needs two things. West must carry both rounds of east's census, with north's epoch and authority.
And north answers that a move to it is unsettled, so west must also carry east's withdrawal of that. Both belong in the model of restores first.

**Test.** The case of this name, which is expected to fail. `hang-refusal-waits-for-cancelled-move-to-third-site` requires the wait, and would have to cut west from north too.
