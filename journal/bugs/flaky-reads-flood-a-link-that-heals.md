# Guests' reads flooded a link as it healed

Found by a developer, a model, looking into the rare failures of `a_cut_half_way_stalls_reads_and_resends_nothing_confirmed`.

**How it showed.** A script cut a copy of 36 MiB half way, with eight reads of 2 MiB waiting, and varied when they began and when the link healed.
By the nodes' counters, the large excesses were replies to guests that the source sent and the destination dropped. P6 allows those, since their chunks were not confirmed.

**Cause.** After any failure, the window on guests' reads let all through for 100 ms, so that a cut would not fail them one after another. That broke the manual's bound.
By the code, whatever is on its way at the healing is then also asked of a second node, if that answers its ping first.

**Fix.** The window stays shut. After a failure those who wait probe the other site, and fail if none of its nodes answers.

| Build | Machine's load | Runs | Extra MB on the link |
|---|--:|--:|--:|
| Before (release) | about 50 | 12 | 1.2 to 10.5 |
| With the fix (debug) | about 110 | 12 | 1.5 to 6.2 |
| Also giving the first node as long again as the second's ping took (debug) | over 300 | 40 | 1.4 to 7.0 |

The last change was dropped, since it delays guests and bounds nothing. The test allowed 6.7 MB, so it [was changed too](../rare-test-failures-of-jobs.md).

**Test.** `a_failure_is_told_to_those_who_wait_and_frees_only_its_own_room`, which was not run against the old window.

**Cost.** With the link cut, a read that waits at the window may get its error a few seconds later. That was not measured. A guest's read stalls either way.
