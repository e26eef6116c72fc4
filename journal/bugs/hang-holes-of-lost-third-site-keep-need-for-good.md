# Holes from a lost third site held up an evacuation for good

Found by a tester (a model) of the [needs](../needs.md). After a second salvage, the middle site's evacuation never ended, though it had given all that it had. Needs had brought this in.

**Cause.** The other site wants a job's maps while any hole of its salvage is left, and the evacuation waited for every such need.

**Fix.** It stops waiting once a whole pass there has gained nothing, and no more is missing than was when the flock was sent.

**Test.** `cases/moves/hang-holes-of-lost-third-site-keep-need-for-good.py`.

**Cost.** The need's pin stays, since its pages are the way to the first source, should that return.
