# A dry run names clones that fit, beside a flock that does not

**Open.** The manual had it as a limit, and a model wrote the case. Five flocks shared 12 MiB, and a sixth had 20 MiB of its own, for a site of 32 MiB.
The dry run named three clones and the sixth. The evacuation failed only the sixth.

**Cause.** [Shared data counts once](wrong-dry-run-refuses-clones-that-fit.md) only if all the flocks then fit. Otherwise `weigh` in `plan/intake.rs` counts it for each.

**A fix that was undone** searched for the flocks that fit together, in the plan's order. This case then passed, but `wrong-dry-run-passes-flock-that-a-held-back-one-crowds-out` failed in 9 runs of 9:
the run admitted other flocks than the search had, so one failed that the dry run had passed. That is the worse error.

**Effect.** The dry run rightly says that it is not ready, and errs only towards naming too many.

**Test.** The case of this name. Its control passes.
