# Where a night's time goes

## The problem

`bench/moves.sh BINARY night` once ran after a median of 16.6 s, where release 0.1.0 had taken 7.0 s. Its guests
had begun to write in between, the seed differed and the machine was loaded.

## It was the load

Both releases then ran under one harness, with writing guests and seed 2, on an otherwise idle VM of 32 cores
with the data in memory. Seconds, with every run listed:

| | Running: median | Worst | All copies done |
|---|--:|--:|--:|
| 0.1.0 | 7.9, 6.3 | 24.4, 20.2 | 89, 81 |
| 0.2.0 | 8.0, 7.4 | 18.5, 18.5 | 46, 46 |
| 0.2.0 on 12 cores at a load of 90 to 330, data on a shared disk | 44.2 | 86.7 | 127 |

The night keeps 22 of 32 cores busy, since 28 processes and 8,000 VMs share one machine. Nine flocks in ten wait in the queue,
and each waits for dozens of catalog round trips of every flock ahead of it, so any delay in getting a core is multiplied.

## The parts

`night/timers.patch` logs each step. A move holds one of the 20 places from its cut to its launch. Seconds, over the moves
of one run each; the busy one had 100 flocks on 12 cores at a load of about 90.

| | Idle: median | Mean | Worst | Busy: median |
|---|--:|--:|--:|--:|
| In the queue | 6.6 | 6.9 | 14.5 | 10.9 |
| Lock, cut and record | 0.22 | 0.22 | 0.42 | 0.49 |
| Of that, the cut and its folds | 0.05 | 0.06 | 0.17 | 0.13 |
| **Offer, and wait for the boot set** | 0.28 | **0.91** | **14.5** | 1.35 |
| Fence, fold and hand over | 0.13 | 0.16 | 0.45 | 0.37 |
| Tell the destination, which launches | 0.40 | 0.38 | 0.60 | 1.87 |

Cuts and folds are small. Over half of the places' time is the wait for boot sets, and nearly all of
that belongs to the 20 first moves, which come to hold most of the places. They are not short of link: `--timeline` shows
boot sets getting 1 to 2 MB/s while bulk gets 8 to 9.

Boot sets have first call on credit, but a link node has one request for it open at a time, for eight pieces at most, and
gets only what is free at that instant. Whatever comes free before its next request goes to bulk. So boot sets are limited
in pieces a second, and the repeat moves' 7,000 disks use those up on pages of a few hundred bytes, which go first.

## What was tried

One run each on the idle VM. The patches apply to `90a0d4b`.

| | Running: median | Worst | Longest wait for a boot set |
|---|--:|--:|--:|
| As it was, three runs | 8.0, 7.4, 7.7 | 18.5, 18.5, 21.3 | 14.5, 16.8, 18.8 |
| `joined-reads.patch`: a transaction's reads of its disks share one request | 8.2 | 18.5 | 15.0 |
| `repeats-first.patch`: repeat moves pass first moves in the queue | 8.4 | 18.7 | 6.2 |
| `boot-pieces.patch`, `PIECES=4`: four times the pieces in flight on a lane | 7.5 | 17.1 | 12.9 |
| `GRANTS=8`: 64 pieces a request | 7.7 | 16.3 | 15.3 |
| `GRANTS=8 BOOT_WINDOW=2`: boot sets may also overdraw the window, to twice its size | **7.0** | **13.1** | 4.5 |
| All three | 7.1 | 13.3 | 1.2 |

The rows from the second on, and the third run of the first, include `joined-reads.patch`.

- I expected the catalog to be the cause, since its reads were the most frequent request at the source. Sharing them gained
  nothing on an idle machine, and was not timed on a busy one. It was left out.
- Reordering the queue only moved the wait, and would take the order of moves away from the operator.
- The overdraft works: 75 MB of boot sets cross in the first 14 s, against 22. The product has it in another form: boot sets have a window of their own, 64 pieces a
  request, and room for 256 pages on the lead lane. [Performance](figures-0.5.0.md#moves) has the night and the misses with it.
- What then remains is ten turns of about 1.2 s each. Cutting a flock while it is still in the queue would save a sixth of that.
  It was not built.
