# A restored site never collected, for holes that it could not fill

Found by a tester (a model) of the [needs](../needs.md), which had brought it in. Its partner had salvaged a flock that already had holes from a lost site.

**Cause.** The restored site swept nothing while any hole of that salvage was left.

**Fix.** It stops waiting once a whole pass there has gained nothing, and no more is missing than was when the flock was sent.

**Test.** `cases/storage/hang-restored-site-never-collects-for-holes-that-it-cannot-fill.py`.

**Cost.** The sent pages may then be swept. Where they had not crossed, those holes no longer fill if the lost site does return.
