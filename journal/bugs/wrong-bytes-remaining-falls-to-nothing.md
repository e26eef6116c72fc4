# `bytes_remaining` fell to nothing while data was missing

Found by the `link` tester, a model.

**How it showed.** With clones reading an arriving disk, the figure was 1 while 39% of the flock had yet to come.

**Cause.** Every chunk that was stored was subtracted, also one that had crossed twice, and the lowest figure is kept.

**Fix.** Chunks that a guest's read brings, and second tries, are not subtracted. The walk accounts for them when it comes to them.

**Test.** `cases/moves/wrong-bytes-remaining-falls-to-nothing.py`.

**Cost.** The figure is higher than the truth by what guests have fetched ahead of the walk.
