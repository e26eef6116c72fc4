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

**Not fixed.** The test keeps its limit, and can fail on a starved machine. With 18 clusters on 4 cores, 4 of 18 runs passed that limit. Two replacements were undone, since a model that had not written them judged each easier:

- One kill waited while over 2 MB were unstored. That failed 1 run of 10 beside a build, with 1.29.
- Each kill was allowed what the product's gauge called unstored, where that was over 1 MB. That failed 1 starved run of 30, with 1.28, for no known cause.

**Rejected, unbuilt.** Bounding the unstored bytes to half a second of the link. A site whose stores take longer would be slowed for good, to save a few seconds of the link when a node dies during a stall.

<!-- area: storage -->
