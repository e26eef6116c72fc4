# A damaged source freed what a third site was fetching

Found by a tester (a model) of the [needs](../needs.md). It had lost one block, and freed the whole flock.

**Cause.** The middle site said of every stand-in that the source had no more to give.

**Fix.** It says so only after a pass over that stand-in has shown it.

**Test.** `cases/storage/loss-damaged-source-frees-what-third-site-is-fetching.py`.

**Cost.** None.
