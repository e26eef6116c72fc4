# Level 1 comes back

## The problem

A source's link nodes spent 7 cores on each Gbit/s. [The rule for the level](link-level.md) took level 3 to code 300 MB/s. In a profile of a link
node that had fallen to it, zstd's search still had over 70% of the time.

## Options

One thread codes four streams in turn, a MiB at a time, with an 8 MiB window. Eleven settings ran side by side on twelve cores, once.
The inputs are 268 MB of synthetic data, and 537 MB of a Debian system's `/usr`.

| | Synthetic: MB | MB/s | `/usr`: MB | MB/s |
|---|--:|--:|--:|--:|
| Level 9 | 106.5 | 63 | 187.6 | 51 |
| Level 6, with long-distance matching | 106.5 | 54 | 191.4 | 75 |
| Level 3, with it | 106.8 | 137 | 198.2 | 168 |
| Level 2, with it | 106.7 | 196 | 202.4 | 168 |
| Level 1, with it | 106.5 | 272 | 208.8 | 212 |
| **Level 1** | 106.5 | 451 | 237.0 | 295 |
| As stored: 40 KiB at a time at level 1 | 110.3 | | 251.4 | |

Sending chunks as they are stored would need a new call, and costs 3.6% on synthetic data. Beyond level 1 it would save about an eighth
of the processor time at each end, going by their profiles. It was not built. Level 1 needs no change at the destination.

## The choice

- The levels are 1, 3, 9, 16 and 19. Level 6 was hardly faster than 9. Level 1 has a 2 MiB window.
- Patience is 3.2 GB for the site, and from 0.2 to 1.6 GB for one node. At 1.6 GB each, 24 nodes coded 38 GB before any sped up.
- A node that has been the limit climbs back only to a level that fits in 35% of its cores. At 75% it would be the limit again.

| Processor seconds of a link node that also stores, in [the stand-in](mixed-copies.md) | Source | Destination |
|---|--:|--:|
| Base missing: 0.3.0, and now | 150, 54 | 103, 77 |
| Base held | 63, 24 | 54, 39 |

The new figures include the other changes of that entry, and the patience of a large crew. The destination's profile is flat: packing has 17%.

## The price

Level 1 sent [16% more of real disks](link-streams.md#levels) than level 9, and 26% more of `/usr`. A long copy pays that only while level 3 would
take over a fifth of a node's cores and the link has room, or over 35% on a full link. A link also seems to have room under a cap, or when the destination is the
limit. Those cases were not measured.
