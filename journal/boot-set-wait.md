# Starting VMs at once, or waiting for the boot set

A move can fetch its boot set before it stops the guests, after it stops them, or while they boot. The
first keeps the outage short. The last should give the shortest time to running, because the reads that the
profile missed overlap with the rest. All three were built: `boot-set-wait/variants.patch` has the switch
and the study.

- **Stage, then stop.** The guests run at the source until the boot set has arrived.
- **At once.** Stop, hand over and launch as soon as the destination has agreed.
- **Stop, then stage.** Hand over at once, and launch when the boot set has arrived.

*Running* is from the request to the last boot read. *Outage* is from stopping the guests to that same
read. Six synthetic VMs, served with `--disks-only`, replay dependent reads that differ by a tenth from the
recorded boot. There is no guest, so stopping takes no time.

## Round trips

With a round trip of 1 s, 10 Gbit/s and 4 MiB a VM, seconds are round trips. One run each, as running /
outage.

| Destination holds | Stage, then stop | At once | Stop, then stage |
|---|---|---|---|
| Nothing | 11.2 / 0.5 | 9.9 / 7.8 | 10.3 / 8.1 |
| The bases | 9.3 / 1.0 | 5.6 / 2.9 | 8.4 / 6.1 |
| Last night's snapshot | 8.9 / 1.0 | 6.4 / 3.1 | 6.5 / 3.7 |

The hand-over is two of these. Staging is six to nine: the profile's page, the profile, the levels of the
map and the chunks, one after another. It costs nearly as many when almost nothing is missing.

## At 80 ms and 100 Mbit/s

32 MiB a VM. Seconds, median of five fresh seeds with the worst in brackets. The build was unoptimised and
the machine's load was over 100 on 32 cores, with the three variants running side by side. Trust only large
gaps.

| Destination holds | | Stage, then stop | At once | Stop, then stage |
|---|---|---|---|---|
| Nothing | running | 5.3 (30.7) | 4.0 (8.5) | 4.6 (29.1) |
| | outage | 1.2 (3.0) | 3.3 (7.2) | 3.9 (27.0) |
| The bases | running | 2.6 (8.3) | 2.6 (4.2) | 2.8 (6.8) |
| | outage | 0.8 (3.2) | 1.8 (3.2) | 2.1 (5.5) |
| Last night's snapshot | running | 2.1 (3.5) | 1.8 (2.0) | 2.3 (3.6) |
| | outage | 0.7 (1.4) | 1.1 (1.1) | 1.3 (2.4) |

The two runs near 30 s were the first move of two separate clusters, at the same moment. The cause was not
found. They do show the point of waiting: the one that staged first was down for 3 s, and the other for 27.

## Choice

Stop, then stage is beaten on both counts by starting at once. Between the other two:

- A **first move** stages most of its boot set and then stops. Its boot set is as large as the flock's boots and the link may be
  slow, so starting at once would put an unbounded time into the outage to gain about a second.
- A **repeat move**, where every disk with a profile has an earlier version at the destination, goes at once.
  It gains about 0.3 s and adds about as much outage. A real guest takes longer to shut down than such a boot
  set takes to arrive, so there the cost should vanish.
- A **stopped flock** has no outage to save, and goes at once.

The first guess was that waiting always costs little, since the boot needs those bytes anyway. It misses
that staging is a chain of round trips even with nothing to send, and that the profile's misses are a second
chain which could have run beside it.

A first move now stops its guests when about 1.5 s of staging remain. [Time to running](time-to-running.md)
compares that with both ends.

## Twenty moves stopped their guests too soon

After [the link was rebuilt](one-scheduler.md), only time to running was compared with 0.5.0. The outage had grown eightfold in the case of twenty moves, and nobody had looked at that column.
Each job forecasts its boot set from the pace of its own queue. With one table of wanted chunks, a chunk that one job brings leaves the queues of all, so each of twenty jobs saw 10 to 30 MB/s on a link of 25.
The pace is now divided by the number of jobs that are staging. A lone move is unchanged.

| Seconds, one figure for each seed | The median flock's outage | The worst's | The last runs after | Bytes over the minimum |
|---|--:|--:|--:|--:|
| 0.5.0 | 0.49, 0.59 | 0.94, 1.24 | 5.2, 5.3 | 1.06, 1.07 |
| Rebuilt | 3.1, 4.8 | 4.1, 5.1 | 6.6, 6.6 | 1.11, 1.12 |
| **With the pace divided** | 0.48, 0.56, 0.61 | 1.15, 1.44, 1.31 | 5.8, 5.7, 5.7 | 1.07, 1.07, 1.09 |
