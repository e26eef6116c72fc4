# Where a live move's time went

## The problem

Six Debian guests of 1 GiB took 11 to 14 s from the request to running, at 1 and at 10 Gbit/s alike, for 165 MB. The link needs 1.3 s at the lower rate.
QEMU's own migration had never finished a run, so we did not know what we had to beat.

## The baseline

QEMU 7.2 takes the first connection that arrives for its main stream. The link emulator opened each connection in a task of its own, so multifd's overtook it.
A real network cannot do that, since QEMU opens them only after the first is up. The emulator now keeps their order. A mirror in the background never caught up with PostgreSQL, so it blocks writes.

| Channels, mirror granularity | 10 Gbit/s | 1 Gbit/s |
|---|--:|--:|
| 2, 64 KiB | 3.5 s | 6.4 s |
| **4, 256 KiB** | 2.8 s | 6.4 s |
| 8 or 2, 1 MiB | 2.9 s (8) | 8.0 s (2) |

## What each change gave

We logged when each batch was read, posted, found and loaded. The first two rows ran without priority on a loaded machine, and the third has both the changes and priority, so their shares are not known.
All but the last two rows are development builds.

| Build | 10 Gbit/s | 1 Gbit/s | Memory |
|---|--:|--:|--:|
| Before, a release build | 14.4 s | 10.7, 13.9 s | 165 MB |
| Four guests, with the next row's changes | 9.9, 10.3 s | 8.0 s | |
| 512 MiB in flight for each guest, not 64. Parts of 64 KiB on TCP. Blocks through the host's cache. The initrd as a disk. No wait for the far QEMU to start | 4.3 to 4.5 s | 4.0, 4.3 s | 149 to 157 MB |
| Like pages, and first reads loaded in any order | 3.3, 4.0 s | 4.4, 4.4 s | 126 to 132 MB |
| The same, with the far QEMU's memory allocated first on four threads (dropped) | 5.5 s | | |
| Four loading threads | 3.2, 3.9 s | 3.5, 3.8 s | 131 MB |
| A release build, the rebuilt link node, and no third round | 2.7 to 3.0 s | 2.8 to 2.9 s | 125 to 133 MB |
| QEMU | 2.6 to 3.6 s | 6.1, 6.3 s | 590 MB |

- **The first round was bound by latency.** The pacer had room nearly all the time. A batch waited up to a second for blocks that the destination lacked, and references counted at full size against 64 MiB, so each guest needed six such waits in a row.
- **We guessed the pacer's start,** and it mattered less: 0.5 s from 3 MB/s to the link's rate. But one late probe on a loaded machine ended the start at 7 MB/s and cost 2.5 s. The link now survives that.
- **Then QEMU's one loading thread was the limit.** It spent 0.8 to 1.2 s of 1.1 to 1.8 while the kernel cleared huge pages, at 0.4 GB/s in this virtual machine. Loading out of order alone gained nothing at 1 Gbit/s for that reason.
  Allocating first clears the two thirds that stay zero too. So the agent writes multifd packets, one channel for each huge page in turn. From QEMU 8.1, where those threads meet depends on the machine type. We built it for QEMU 7 only.
- **Whole batches on the connection of misses** also stalled one move on a slow link for over five minutes: each timed out and was sent again whole. That test has passed in all four runs since.

## The roofline

| Step, at 80 ms | Least | Measured |
|---|--:|--:|
| The cut, the offer and the berths | 0.2 s | 0.3 s |
| Emulated QEMU sets up its dirty log, before the first page | 0.4 s | 0.4 to 0.7 s |
| The first round: QEMU's one sending thread, or the link at 1 Gbit/s, and two round trips | 0.7 s, or 1.2 s | 1.4 to 1.6 s |
| The second round | 0.16 s | 0.23 s |
| The pause | 0.12 s | 0.25 s |
| In all | 1.6 s, or 2.1 s | 2.8 s |

Twice as fast as QEMU at 10 Gbit/s would be 1.4 s, which is under that floor. For guests this small neither tool is bound by that link, and both wait for the same QEMU at the source.
Two designs for loading did not change it. What is left to try: start QEMU's migration while the offer crosses (0.3 s), send small rounds without announcing them (0.08 s), and read the source through multifd too.

## A second attempt at 10 Gbit/s

QEMU now sets its dirty log up while the disks are cut and the offer crosses, and [the pause is 0.1 s shorter](live-pause.md). The first page is read 0.33 to 0.45 s after the request, where the table above has 0.7 to 1.0.
These runs used disks of the guests' second night, which no tuning had seen. They followed each other within ten minutes, with raised priority, at a load of 60 to 140.

| Six guests, three moves each | 10 Gbit/s | 1 Gbit/s |
|---|--:|--:|
| Before | 3.3 to 4.4 s | 3.3 to 3.8 s |
| Now | 2.6 to 3.5 s | 2.8 to 2.9 s |
| QEMU | 2.7 to 3.6 s | 6.2 to 6.7 s |

**At 10 Gbit/s we are still only about level with QEMU.** Four later moves took 2.5 to 2.8 s. At a load of 30, a build that coded at nice 10 took 2.4 to 2.9 s. The last first page was read after 1.6 to 1.9 s, and loaded 0.4 to 0.6 s later. The second round and the pause took 0.2 s each.
The link was the limit only while its pacer started from nothing. A profile of one move has no peak to remove. The largest items are the kernel's clearing of the new guests' memory (7 processor seconds), zstd (3) and the emulator's dirty log (3), of about 45 for both sites on one machine.

| Not built | Why |
|---|---|
| Small rounds unannounced | It would save 0.08 s, but these guests' second round is too large to let past the cap |
| Multifd at the source | One thread in QEMU would still find the pages, and the stages after it had queues already |
| No second round | It would save 0.2 s and lose the only rehearsal of the pause, whose overrun now fails the move |
| Leaving out zeros on their first read | It would trust the new QEMU's memory to be zero, which a hook's need not be |

**One run of an intermediate build took 5, 7, 10 and 16 s** for four moves in a row, at a load near 100. Pages came at 10 to 50 MB/s, and less each time. We think that late probes ended the pacer's start, and that each move began from the last one's rate. It did not happen again, and we had no log of the pacer.

**Fifty idle guests of one image now send more:** 317 to 389 MB in five moves, against 188 and 254 MB just before. Without the bound on threads they sent 292 to 332 MB. The Debian guests and the flocks of four did not change.
The likely cause is that all QEMUs now begin at one moment. A page can serve as a [like page](live-pages.md#like-pages) only once its batch has been claimed, and by then the siblings' batches for the same addresses have been compared. Making those wait for each other is untried.

With large heaps we send 41% of QEMU's bytes. The heaps alone are 25% at their entropy, so no coding reaches a quarter there, and one fitted to that benchmark's heap would say nothing of real ones.

## The pause's forecast

The hand-over was forecast as 0.1 s. With 50 guests at a load of 200 it took 0.2 to 0.8 s, and one pause was 1.39 s. Doubling the last round would have refused moves that fit, and would still have missed that one.
So each round now also times a visit to every guest's monitor, and the forecast adds twice that: 0.15 to 0.5 s in all, more under load. Six guests then pause for about 0.25 s against a forecast of 0.45 s.
With priority on the machine, 50 guests paused for 0.32 to 0.38 s. That is mostly the priority, and we did not repeat the run at a load of 200. No forecast can see a load that begins during the pause.

## Slowing

A guest that outran a 30 Mbit/s link was refused "even at half speed" without ever being slowed. The 6 s that slowing was given ran from the start of a 28 s round.
QEMU also slows a guest only between passes. The slowed guest now gets three more rounds.

`bench/live-outrun.sh`, once: a guest that wrote about 33 MB/s over 80 Mbit/s was slowed from 28 s after the request, and the move failed at 38 s. Meanwhile it wrote 17 to 23 MB/s, but for three seconds only 7 to 9.
So QEMU's 50% is not a floor under emulation, where finding written pages costs time too. It was back at 34 within seconds. At 250 Mbit/s it moved in 15 s, with a pause of 0.65 s.

## pgbench after the move

The earlier worst run, 31%, was taken beside other work at a load of up to 190, so it measured the machine. With priority, six runs of the release build gave 90 to 100% (89.8% at worst), and QEMU's own migration 83 to 101%.
Development builds gave 78 to 108% in eleven runs. An emulated guest must translate all its code again after any move. Blocks that memory refers to now also stay in the host's cache, whose share we did not measure.
