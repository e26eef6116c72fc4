# An idle guest of a few GiB paused, and could not be drained

Found by a tester, a model, with no fault, in about three runs of four. A drain of idle emulated guests of 1.5 to 4 GiB under QEMU 7.2 paused them for 6 s, and failed with "the destination did not answer in time". 0.6.0 has it too, and [live moves](promise-idle-guest-of-a-few-gib-cannot-move-live.md) failed in the same way.

**Cause.** QEMU ends its stream when what is left fits in the downtime limit, at the rate of the last 100 ms. [The anchor](../live-hold.md) counts as 8 MiB, which takes 4.2 kB/s at the greatest limit.
A pass over a paused guest sends 29 bytes, and took about 14 ms for 2 GiB. So unless the guest had written a page just before its pause, QEMU made passes for ever.

**Fix.** If a paused guest's stream gives under 16 KiB in 150 ms, the agent sets the limit to 0 until 16 KiB have come, and then raises it again (`Guest::weigh_anchor`).
At 0 QEMU skips the search for written pages, and writes its 29 bytes as fast as it can, whatever the guest's size. It still searches once more as it ends the stream.
The sources of 7.2, 8.0, 8.1 and 8.2 all skip it so, and only 7.2 was run. From 9 there is no anchor, and nothing changes.

| A halted guest under QEMU 7.2, driven by a script | Without | With, two runs |
|---|--:|--:|
| 128 MiB | 114 ms | 110 and 119 ms |
| 2 GiB | No end in 3 s | 352 and 369 ms |
| 4 GiB | No end in 3 s | 403 and 426 ms |
| 16 GiB | No end in 3 s | 515 and 555 ms |

**Not taken.** A smaller anchor only moves the size at which this begins, and needs a lower cap on QEMU's rate. Starting post-copy would end the stream at once, but a guest could then no longer go on at the source.

**Cost.** Such a guest pauses about 0.25 s longer than a small one, which the rounds do not forecast. The pause's bound holds as before.

**Test.** The case of this name. It passed 14 runs of 14, 12 of them at a load over 300 on 32 cores. Pinned to two of those cores beside another case it failed 1 of 2, since no round of its eight guests fitted in 1 s.
