# A dry run named clones that fit, beside a flock that did not

**Found by** a model, which wrote the case for a limit that the manual had.

**How it showed.** Five flocks shared 12 MiB, and a sixth had 20 MiB of its own, for a site of 32 MiB. The dry run named three clones and the sixth. The evacuation failed only the sixth.

**Cause.** [Shared data counted once](wrong-dry-run-refuses-clones-that-fit.md) only if all the flocks then fitted. Otherwise `weigh` in `plan/intake.rs` counted it for each.

**Fix.** `room_needed` finds by halving the longest run of flocks whose distinct data fits, leaves out the next, and goes on.

**Rejected.** Each flock's bytes beyond those before it take one estimate after another for every flock, and call a clone free though the flock that it shares with was refused.

**Test.** The case of this name.

**Cost.** A dry run that is short of room makes more estimates, for up to 30 s. Flocks that it has not reached by then count in full, so it can still name too many.
