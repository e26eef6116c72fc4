# A dry run named clones that fit, beside a flock that did not

The manual had it as a limit, and a model wrote the case. Five flocks shared 12 MiB, and a sixth had 20 MiB of its own, for a site of 32 MiB. The dry run named three clones and the sixth, and only the sixth failed.

**Cause.** [Shared data counted once](wrong-dry-run-refuses-clones-that-fit.md) only if all the flocks then fitted, and only in the dry run. Near a turnover, all the distinct data was charged to the first flocks.

**Fix.** The run and the dry run call one function, and flocks that fit only by sharing wait their turn. An earlier fix changed only the dry run, and was undone. See [accounting for every flock](../every-flock.md).

**Test.** The case of this name, `wrong-dry-run-names-clones-near-turnover` and `wrong-dry-run-passes-flock-that-a-held-back-one-crowds-out`.
