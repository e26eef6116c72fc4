# A detached plan failed its command if it ended at once

`wrong-failover-back-is-done-over-flock-that-runs-nowhere` failed once in CI, with no log. I read the product for races in its verdict, and found none. It then failed once in 174 runs on a loaded machine, in its set-up.

**Cause.** The reply to `--detach` is the job as it stands after the commit. A plan whose flocks all fail at once can have ended by then, and the command then exited with 1.

**Fix.** With `--detach` the command succeeds once the plan is recorded. The printed job still has its state.

**Test.** The case of this name.
