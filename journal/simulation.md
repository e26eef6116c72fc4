# Making a seed replay

The catalog's simulation said that two runs of a seed could differ, and the journal, replication and the hand-over had
no simulation at all. A failure that cannot be replayed is only a rumour, so replay came first.

Turmoil decides the network and tokio's timers. What was left:

| Source | Remedy |
|---|---|
| `rand::random`, the order of hash maps, the order of `select!` | All are seeded through `getrandom`, so the test binary defines that function. No `tokio_unstable` flag is needed |
| `std::time::Instant` and the date | The same for `clock_gettime` |
| Queues sized by the core count | The same for `sched_getaffinity` |
| Counters in libraries' globals | A process for each run |
| `spawn_blocking` | `rpc::spawn_blocking`, which is an ordinary task in a simulation |
| The store's upkeep thread, which may start a pack and so draw its salt in place of the caller | An option that leaves it out |

The other way was to pass a clock and a generator through every crate, and to swap every `HashMap`. That is hundreds of
lines of product code, kept right only by discipline, and it would not reach openraft. It was not built. With the C library
replaced, the product changed in a dozen lines, and the traces of two runs were equal the first time that they were compared.

I expected to need a fake host, since the agent listens on Unix sockets. But in one thread a socket's readiness depends only
on what that thread has done, so the real agent and the real NBD client run unchanged.

## What it found

The first hang was the simulation's own. The pacer computes its wait in floating point, and once it was under a
nanosecond the loop spun on a clock that stood still. The clock now creeps when it is read ten thousand times in one step.

After that, 82 seeds of each scenario (246 runs, each about a simulated minute with some twenty faults) found nothing
in the product. To see whether they could, four of the checker's broken guards were built in. Seed 0 caught each: a journal
that forgets its last entry (P1) after 19 simulated seconds, zeros for a block that has not arrived (P3) after 46, a root
skipped in marking (P4), and a forced stop that does not fence (P7) after 18. It did not notice `healthy` ignoring
journals in that one seed, so that fix has tests of its own. No seed had a move that ended at its source, and
cancellations were added for that. A further 115 runs with them passed.

## Fuzzing

Random bytes never pass a checksum, so the pack and journal targets compute the checksums and let the fuzzer choose the
fields. Seven targets ran side by side on three cores for ten minutes: 108,000 inputs for `pack`, which opens a store for
each, and 1.5 to 5.2 million for the others. The one find was a boot profile whose last run began just inside the allowed
range and ended outside it. A merge split the run, and the result could not be decoded.
