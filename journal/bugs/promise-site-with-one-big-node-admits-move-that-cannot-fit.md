# A site with one big node admitted a move that could not fit

Found by a tester, a model. The fix of `promise-empty-site-with-small-rack-refuses-copy` caused it. A site with room for 42 MiB took over a flock of 64.

**Cause.** With a heavy rack, room was judged by each node's part of the weight. A node keeps one copy of a partition at most, and what was
over that on a big node was counted for nobody.

**Fix.** The shares come from the layout that the planner would make.

**Test.** `cases/moves/promise-site-with-one-big-node-admits-move-that-cannot-fit.py`.

**Cost.** A site whose heavy rack is capped plans a layout for each check of room.
