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

## The first whole run

It took 2,683 s and 49,738 processor seconds, **so the aim of 25 minutes is missed.** Other work ran beside it, the machine's host stole up to half of its time, and it had `--ignore-load`. Even on 32 free cores those seconds are 26 minutes.

| What held it | Measured |
|---|---|
| No case starts before the release build | 806 s |
| Once cases run, all builds together have one session's share of the processors | The tests' build ended after 1,893 s, and only once its share was raised by hand. Five checker runs and all Rust tests wait for it |

So no case now starts before the builds have ended. The run's costs were not adopted: stolen time makes jobs look smaller, and the queue would then admit more at once. So every job still has a guess.

Of 2,354 jobs nine failed. Two were tests that a new refusal or rule had outdated, two were faults of the product, and two came from replacing the simulation's program while it ran. These three were looked into later:

| Job | What happened |
|---|---|
| `hang-snapshot-of-busy-wide-flock-cannot-be-used` | `verify` passed its 30 s. On a calmer machine it took 0.6 s. It [can follow a sweep of folds](bugs/hang-snapshot-of-busy-wide-flock-cannot-be-used.md) |
| `two_moves_at_once_send_their_shared_base_once` | 1.1504 times the least crossed, and 1.15 is allowed. On a calm machine it failed once in 16 runs, at 1.1501. [So does 0.9.0](bugs/flaky-two-moves-miss-their-limit-by-a-hair.md) come near |
| Checker seed 2 | No promise was broken. Its one roll-back lasted 4.6 s and met no write, and the run ended before a second. A fault that met no write is now dealt again at once |

## With the builds first

A whole run of c8ba7bb6, with its dependencies built already and `--ignore-load`, took 2,593 s and 35,660 processor seconds. The builds took 968 s of that, beside other builds, and for ten minutes the host stole about half the machine's time or more.
Of 2,444 jobs that passed or failed, three failed: a man page's long line, a test that had missed the journal's new files, and a set-up that was too slow.

A clean checkout of a008778a then took 1,788 s and 34,011 processor seconds on an idle machine. Of 2,447 jobs one failed, for [a race in its own set-up](bugs/flaky-agent-is-back-before-the-reboot.md).

A run of b5bcae1b, with its dependencies built and other builds beside it, took 2,263 s. Of 2,530 jobs three failed, and each would have failed every time: a wrong message, a bound that [had never been run](admission.md#on-virtual-time), and a page's command that the manual's check cannot run.
Running the simulation apart meanwhile found two more, which that run had passed: [a fault of restarts](bugs/hang-host-that-only-a-link-node-reaches-keeps-its-vms.md), once other changes had shifted a seed, and [a seed with two traces](bugs/flaky-simulation-depends-on-addresses.md).

A run of 06e4740e on an idle machine took 1,717 s with its dependencies built. Of 2,541 jobs one failed, a new case with a wrong set-up. The same product was then run again, and two of the first 650 jobs failed that had just passed:
[a host's short return](bugs/flaky-host-that-is-briefly-back-stays-silent.md) and [new voters](bugs/flaky-host-does-not-know-new-voters.md). So one whole run says little about the next. The run after those fixes met [space that did not come back](leads.md).

## What holds it at 29 minutes

A run of 17c655a9 passed all 2,571 jobs in 1,720 s and 31,432 processor seconds, with its dependencies built and one other build beside its own. On 32 full cores those seconds would take 16 minutes.
The builds take the first 7 or 8 minutes and leave most cores idle: the release build used 6.1 for 363 s, since much of compiling `flock` is on one thread. The tests then take about 21.
So 25 minutes needs either a `flock` split into crates, which its cycles of imports prevent, or a queue that crowds the cases more. The second was not tried, since crowding is what has made cases fail.
