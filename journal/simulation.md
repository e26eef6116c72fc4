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
