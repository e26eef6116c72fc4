# Errands

## The problem

A nearly idle turn of a schedule made about 90 transactions that only read. Each began with a round of heartbeats, to show that the leader still led,
and then fetched the flock's whole record again. Those rounds were half of the turn's 957 calls.

## Options

| Option | Verdict |
|---|---|
| A leader's lease | Not built. No promise of the catalog rests on a clock |
| Confirm only if a transaction ends without a write | Not built. Six in seven do, and each would need one more call |
| Hold reads back, so that more share a round | Not built. A turn's reads come one after another, so each pause would count 90 times. A busy leader shares rounds anyway |
| Mirror the records on link nodes, and check at the commit | Not built. Every link node would get every flock's changes, and a stale mirror wastes a commit, which costs a dozen calls |
| Merge each letter's transactions by hand | Not built. A letter passes through the code of pairings, plans, terms and promotions, in an order that matters, and that code has other callers |
| Relax every read in a task, by a task-local | Rejected on reading. `disk::fence` and proofs of absence run in the same task, and must read after their nodes have answered |
| **A handle whose transactions share one round, and what they have read** | Chosen |

## Why it is safe

A transaction that writes is checked at its commit, as ever. One that only reads sees a state that existed, and that has everything from before the errand and everything that the
errand has seen. A node can pause for any time after a read, so no code could count on more, with one exception: a read that must come *after* news from outside.
A cut has two of those, after its hosts and its fences have answered, and calls `catch_up` before each.

A letter's errand begins when the letter arrives, so its answer is still no older than the question. A runner's errand follows from the `Run` that its node has mirrored.
Only schedules' runners have one so far. A move's would gain as much, once its reads after hosts' answers have been marked.

Three things save the calls:

- The leader answers from any revision that is no older than the client's latest, with no round. If it is behind that, it confirms as usual.
- A read names the versions that the errand holds of all that it has used lately, and only changed values come back.
- A transaction that follows a read within 20 ms goes on from it, with no call. If it fails there, it runs again on a fresh state.

An errand keeps none of its own writes. Two transactions of one log entry have the same revision, so a version could stand for another's value.

The catalog's simulation runs errands beside its other clients, under the same faults, and checks each read against both bounds.

## Gain

Both sites, 60 flocks of 40 disks every 10 s, single runs side by side on a busy machine. The rest is in [fresh copies](fresh-copies.md).

| | Reads | Calls | Processor |
|---|--:|--:|--:|
| Without errands | 158 | 721 | 327 ms |
| With them | 93 | 501 | 267 ms |

Parsing records was 8.5% of a profile with 12 snapshots a flock, and grows with the history. So large records are now found by their bytes among those parsed lately, and copied.
That change's own gain was not measured: it is smaller than this machine's noise.
