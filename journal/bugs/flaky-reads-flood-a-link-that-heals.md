# Guests' reads flood a link as it heals

Found by a developer, a model, looking into the rare failures of `a_cut_half_way_stalls_reads_and_resends_nothing_confirmed`.

**How it showed.** A script cut a copy of 36 MiB half way, with eight reads of 2 MiB waiting, and varied when they began and when the link healed.
By the nodes' counters, the large excesses were replies to guests that the source sent and the destination dropped. P6 allows those, since their chunks were not confirmed.

**Cause.** After any failure, the window on guests' reads lets all through for 100 ms, so that a cut would not fail them one after another. That breaks the manual's bound.
By the code, whatever is on its way at the healing is then also asked of a second node, if that answers its ping first.

**Failed attempt.** The window was kept shut, and those who waited probed the other site after a failure.
That [stalled guests for longer](hang-lost-route-stalls-crowd-of-reads-for-longer.md), which is worse than the extra bytes, so it was undone.

| Build | Machine's load | Runs | Extra MB on the link |
|---|--:|--:|--:|
| Before (release) | about 50 | 12 | 1.2 to 10.5 |
| With the window shut (debug) | about 110 | 12 | 1.5 to 6.2 |
| Also giving the first node as long again as the second's ping took (debug) | over 300 | 40 | 1.4 to 7.0 |

The last change was dropped, since it delays guests and bounds nothing. The test allowed 6.7 MB, so it [was changed too](../rare-test-failures-of-jobs.md).

**Fix.** The window stays shut, and those who wait fail together once a request that followed a failure has failed too. They probe nothing, and hosts ask again.
The test counts every byte again. In 12 runs at a load of about 100 (debug), 1.9 to 3.2 MB extra crossed. The stall behind a lost route was not timed again.

<!-- area: moves -->
