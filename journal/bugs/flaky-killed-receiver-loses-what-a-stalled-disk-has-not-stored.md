# A killed receiver loses what a stalled disk has not stored

Found by a run of the tests under heavy load, in which `link_bytes::killed_receivers_resend_nothing_confirmed` once sent 1.33 times its minimum.

**Cause.** Up to 160 MiB may have crossed and wait for storage. None of that is confirmed, so it may cross again, but the test allows for about 1 MB a kill.
The run itself left no record, so this is the only cause that reproduced its figure. One copy each of 24 MiB at 30 Mbit/s, with three kills, at a load of 250 to 370:

| | Unstored at the second kill | Crossed, over the minimum |
|---|--:|--:|
| Plain, in two runs | 0.5 MB | 1.13, 1.14 |
| The nodes start 6 s apart | | 1.08 |
| The nodes are paused for 2 s before each kill | | 1.13 |
| The stores' syncs hang from 20% of the copy until that kill | 9.2 MB | 1.39 |

Busy processors do the same with no disk at all. In 12 copies on a tmpfs at a load of 120, 0.3 to 4.4 MB were unstored at a kill, and 1.9 to 4.0 MB crossed beyond the minimum, most where most was unstored.

**At first it was not fixed.** With 18 clusters on 4 cores, 4 of 18 runs passed that limit. Two replacements were undone, since a model that had not written them judged each easier:

- One kill waited while over 2 MB were unstored. That failed 1 run of 10 beside a build, with 1.29.
- Each kill was allowed what the product's gauge called unstored, where that was over 1 MB. That failed 1 starved run of 30, with 1.28, for no known cause.

A bound on the unstored bytes was rejected then, unbuilt, since a site whose stores are slower than the bound would be slowed for good.

**Fix, in 0.11.0.** That bound, but only on a link that has been full at under 160 Mbit/s, where sending again takes long and stores have little to do. Bulk waits while a quarter of a second of the link is unstored, plus what a large site's calls linger.
It waits as for a full window. Had it waited as for full memory, the node would have given up its lease, and begun again at a sixth of the rate.

The first form went by the pacer's rate alone. A starved machine made a loopback link seem full and slow, and the test of a link node's memory then failed 6 of 6 crowded runs, and in a direct comparison 1 of 5 against none.
So the link must never have carried more either, and its least round trip must be over 5 ms. A starved site on a long, fast link can still be misjudged.

**Test.** `stalled_stores_hold_a_slow_link_back_and_slow_ones_do_not`, on virtual time. The cluster's test is unchanged.

| Link | A store takes | Most unstored | Fill |
|---|--:|--:|--:|
| 30 Mbit/s | 5 s | 0.41 s | 0.08 |
| 30 Mbit/s | 0.15 s | 0.15 s | 1.00 |
| 1 Gbit/s | 1 s | 1.00 s | 1.00 |

**Cost.** The first row: on a slow link, stores that take over about 0.4 s slow a transfer in proportion.

<!-- area: storage -->
