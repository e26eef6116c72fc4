# A plan's second run passed silently over a flock that 0.8.0 moved and did not start

It was found by reading, and has no case, since no case runs 0.8.0 any more.

**Cause.** 0.8.0 stored that failure only in the job, which is pruned after a week. Then no record at either site tells such a flock from one that was stopped on purpose.

**Fix.** The row of any flock that is skipped, and is stopped at its destination, now says so and names `launch`. Starting it could boot a flock that someone
had stopped, and failing it would fail every second run over a stopped flock.

<!-- area: homes -->
