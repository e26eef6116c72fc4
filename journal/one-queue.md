# One queue for CI

**Problem.** CI refused two of four submissions, both times for [cases that starved each other](starved-cases.md), and took about an hour.
It ran three phases in turn: builds, then the Rust tests beside the checker, then the cases. Each phase ended with a few long jobs on an idle machine.
Only the cases had a gate, which looked at the load before a guest had begun to boot. A failed case's logs were deleted, so two investigations had no record.

**Design.** `suite/` has one queue for every build, lint, Rust test, case, checker run and check. [Testing](../docs/testing.md#the-queue) describes it.

| Question | Options | Choice |
|---|---|---|
| How to reserve cores | A control group for each job needs a writable hierarchy, which a container lacks. `nice` does nothing between sessions, and each QEMU has its own. A few pinned cores for each case would starve a cluster's start, and shrink the nodes' thread pools to two | Two pools, by affinity. A burst spreads over the pool |
| What a job books | Its peak would be held for its whole length, though most cases mostly wait | Its mean with slack, and a look at how busy the pool is |
| How to count processor time | `wait` misses nodes and guests that detach. A subreaper would see them, but changes what happens to orphans, which some cases are about | `/proc` once a second, by a variable that each job's processes inherit. A detached process loses up to its last second |
| The Rust tests | One job for all of nextest would be opaque, and its tests with time limits would have no calm | nextest builds and lists them, and each is a job |
| Retries | Seven of twelve flaky tests were faults of the product | None |

None of the losing options was built, so they have no figures.

**What changes for a test.** No limit, workload or seed. But a node now sees its pool's cores, 12 or 20 of 32, and sizes its thread pools by that.
