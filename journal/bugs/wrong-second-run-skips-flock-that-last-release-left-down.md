# A plan's second run skipped a flock that 0.8.0 had moved and not started

**Found by** a model, by reading. It is what was left of K112 after [its fix](wrong-second-run-is-done-with-flock-down.md).

**How it showed.** A move failed at its launch under 0.8.0. After the upgrade the plan was `done`, with the guest off.

**Cause.** 0.8.0 stored no launch as owed.

**Fix.** Its jobs still show the failure. If the source has a move that failed after its hand-over, it asks the destination, which repeats that failure until someone has launched or stopped the flock.

**Option that lost, unbuilt.** Starting the flock would also start VMs that had been stopped on purpose, since 0.8.0 forgot which those were when all others failed.

**Test.** The case of this name.

**Cost.** An operator must `launch` it, as the failure says. Jobs are kept for a week, and after that the flock is skipped.
