# A dry run's time told a project what others store

A tester (a model) found it.

**How it showed.** `copy --dry-run` of a guessed block was a round trip quicker if another project stored that block at the destination.

**Cause.** The estimate asks the source only about what the destination lacks. A dry run brings nothing, so it can be timed again and again, and noise would not hide that.

**Fix.** For a project's credential, whose costs are hidden anyway, the destination goes by what the source says that the flock adds. It looks at what it holds only if that much would not fit.

**Test.** The case of this name.

**Cost.** None. A flock that is larger than the free room is still measured, as its real admission is.
