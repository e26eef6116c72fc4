# `move` returned before a slow link had brought its changed pages

**Found by** the tester of moves and the link (a model).

**How it showed.** At 1 Mbit/s it returned with half of them. A salvage then made holes of 26,000 unchanged blocks.

**Cause.** The wait ended after 4 s in all, and the launch was reported as usual.

**Fix.** The pages are fetched until they have come, and the job counts as launched only then. See [the decision](../maps-before-a-hand-over.md#what-testers-then-broke).

**Test.** The case of this name.

**Cost.** On a slow link `move` returns later. The guests start as early as before.
