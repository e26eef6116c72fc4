# `move` returned without its changed pages after a short cut

**Found by** a tester (a model).

**How it showed.** The link was cut for ten seconds just after the hand-over. `move` succeeded, and a later salvage gave up 8,192 unchanged blocks.

**Cause.** A silent source ended the wait for the pages, for good.

**Fix.** Silence only starts the walk, which reports the stall. The job counts as launched once the pages are here.

**Test.** The case of this name.

**Cost.** If the link is cut in that moment, `move` waits for it or for a salvage, though the guests run.
