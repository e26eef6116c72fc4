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

**Fix.** The test was wrong to count those bytes as confirmed. One of its three kills now waits while more than 2 MB are unstored. Its limit is the same.

**Rejected, unbuilt.** Bounding the unstored bytes to half a second of the link. A site whose stores take longer would be slowed for good, to save a few seconds of the link when a node dies during a stall.
