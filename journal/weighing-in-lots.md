# Weighing a plan's flocks in lots

## The problem

A plan holds back the flocks that would take a quota or room from those before them ([why](every-flock.md)). It first compared the disks' full sizes with the destination's room.
Thin disks never pass that, so it then folded and estimated every flock before it began any. With 1,000 flocks that reached its limit of 20 s, and the result was dropped.
So the first flock ran after 22 s, and the plans that most needed the order had none.

## Options

| Option | Outcome |
|---|---|
| Estimate in the background, and begin at once | Not built. The flocks that begin are the ones that need the answer |
| Bound everything by what the source site stores | Not built. It is a true bound on the total, but each transfer reserves the base that it shares with others, so clones could be refused |
| A root's count of its data, with a margin | Not built. It leaves out patches and unfolded writes, and any margin is wrong for some flock |
| Weigh 128, wait until they are up, and weigh the next | Not built. Each barrier idles the queue for a move's whole length |
| **Weigh lots beside the moves, first by a true bound from the records** | Chosen |

The bound is a map's data, plus what its patches change, plus what its host has yet to fold. It costs one page for each disk and one call for each host of a lot.
Only a lot that does not fit by that bound is estimated. The first lot has 32 flocks, so a small plan is weighed whole, as before.

## Counting a flock twice

A lot is weighed together with the earlier flocks that are not up yet. Some of those have reserved their room already and some are still queued, and the source cannot tell which without a race.
Leaving them out could let a later flock take an earlier one's room. So they count, perhaps twice, and only good news is believed. If a flock seems not to fit beside them,
it and the rest of its lot wait until they are up, and are weighed again. That costs time only at a destination that is nearly full.

## Figures

128 flocks of 40 thin disks, on 5 storage nodes and 16 hosts a site, with the developers' profile and a load of 120 to 140 on 32 cores. One run each, and every disk was read back.

| | bc1f6946 | With lots, [unrecorded holds and smaller reservations](commits-of-a-move.md#again-at-0100) |
|---|--:|--:|
| The first flock runs, s | 8.9 | 2.5 |
| All are complete, s | 31.2 | 28.8 |
| Processor time for a flock, ms | 1,216 | 1,099 |
| Calls for a flock | 3,452 | 2,786 |

The first row is this change's own. The others are mixed, and the second says little on so busy a machine. It was not run with 1,000 flocks.
