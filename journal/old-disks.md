# The targets that old, busy flocks still missed

[Cheaper repeat moves](repeat-moves.md) left five targets missed, most with one design tried. This entry gives each a cause or a second design.

All runs are of release builds, with the data in memory, on 32 threads that other work kept at a load of 50 to 200. Timed runs had raised
priority. Trust counts and bytes, and processor time within a third.

| | Target | Before | Now |
|---|---|--:|--:|
| A busy flock's launch, after an idle one's | 1 s | 0.6 to 5.0 s | 0.16 to 0.29 s: met |
| An old disk's scan over a fresh one's, by 128 KiB | 0.9 | 0.78 | 0.96: met, unless the host is short of processors |
| By 1 MiB | 0.9 | 0.71 | 0.82: **missed** |
| The night, over 0.5.0's flocks an hour | 2 | 1.76 | 2.0 to 2.2: met |
| Reads of scattered changes, over long runs | 2 | 2.9 | 2.6: **missed**, by choice |
| Stored for writes to an old disk | 1.3 | 1.8 | 1.8: **missed**, by choice |

## The launch

I expected the cuts, since only they grow with the writes. A log of the job's steps showed otherwise. Seconds, in one run of `bench/busy.sh`'s `large` each:

| Step | Idle | Busy, before | Busy, now |
|---|--:|--:|--:|
| The first cut and the offer | 0.10 | 0.13 | 0.10 |
| **The destination finds that it has room** | 0.01 | **1.01** | 0.11 |
| The stop and the hand-over | 0.23 | 0.33 | 0.33 |
| The launch | 0.05 | 0.09 | 0.06 |

The site had less room than the flock's 4 TB, so it sampled the new maps: a fetch over the link for each level and then for the patches,
and look-ups of their chunks. An idle flock's maps are sealed, which ends that at once. Now the source compares each map with its basis, where both are local.
[Time to start](time-to-start.md#room) has the other designs, and extends this to first moves.

| | Idle launch | Busy launch |
|---|--:|--:|
| Before | 0.47, 0.34 s | 1.63, 0.94 s |
| Now | 0.40, 0.55, 0.54 s | 0.69, 0.71, 0.72 s |

The floor is the idle launch, one more round trip of 0.08 s, and two folds of a second's writes.

## The scan

Earlier work looked for the cost in fetching. But with every chunk in the host's cache, an old disk still read at 0.76 to 0.85 of a fresh one's speed.
So no read-ahead could reach 0.9. The guest's own request looked up five times as many slices, and the kernel copied them from as many cold places.

The second design moves that work ahead of the guest. Read-ahead joins the slices of each 1 MiB **window** into one buffer, if there are 64 or more.
Each cell is the median of five to seven scans of `bench/warm.py`'s disk at night 60, in MB/s, old and then fresh. Builds took turns.

| | Load | By 128 KiB | By 1 MiB |
|---|--:|--:|--:|
| Before | 100 to 120 | 605/771, 545/688, 566/723 | 990/1169, 649/911, 771/1263 |
| **Windows** | 90 to 130 | 719/750, 760/776, 728/772 | 688/836, 1046/1296, 1123/1260 |
| Before, four rounds: old over fresh | 160 to 190 | 0.75 to 0.82 | 0.79 to 0.86 |
| **Windows**, seven rounds | 160 to 210 | 0.77 to 0.98 | 0.76 to 0.92 |
| Windows kept in the chunk cache, four rounds | 50 to 80 | 0.96 to 1.06 | 0.91 to 0.96 |
| That build with no joining | 50 to 70 | 0.82 to 0.89 | 0.71 to 0.85 |

Windows cost a copy, so they gain only while the host has processors to spare. By 1 MiB the guest catches up with the fetching,
which takes 1.8 times the host's processor time and 2.8 times the storage nodes' for an old disk. Only fewer chunks would change that.

Keeping windows in the chunk cache doubled what a scan holds there. With three times the lead and a cache of 64 MiB, chunks were evicted
before they were read, and the scan fell to a fifth of its speed. Many scans on one host would do the same, so windows have a small queue of their own.

## Reads, and the night

Both are bound by the count of chunks. A scattered block is a chunk, so 344 MB are 84,000 of them, and each is looked up, claimed, read and stored three times.
The long runs took 48,600 reads in all, so even one read a block comes to 1.7. The night's 66 processor seconds alone take 2.1 s on 32 threads.

**Packing** eight scattered blocks into one chunk needs no new format, since an extent is a slice. [Patches](patches.md) had ruled it out on paper.
This time it was [built](old-disks/packing-and-compaction.patch). One run each:

| | A chunk for each block | Packed |
|---|--:|--:|
| `scattered`: reads, over `runs` | 2.6 | 1.4 |
| Their MB | 330 | 1,210 |
| Its processor seconds | 28 | 17 |
| `night`: processor seconds | 66 | 44 |
| `stored-old`: stored | 1.75 | 2.24 |
| Its link bytes | 1.02 | 1.17 |
| **A day of hourly copies, MB on the link** | **31.0** | **61.1** |

It meets the target for reads, and seems to save a third of the processor time, though that is within the noise. But those benchmarks write new noise. Where blocks change a little, as a database's do, a packed block
has lost the place that its basis is found by, and the link carries twice the bytes. Compaction also sees a packed chunk as seven eighths dead. The link is what
customers pay for, so packing lost. It could win if the link coded each slice against its own place.

**Vouching.** The night asked 1.53 million look-up questions where 0.82 would do, since a merged patch or a replaced leaf names many chunks that the basis's patches had.
[Leaving those out](old-disks/vouching.patch) took it to 1.15 million. Processor time was 65.9 s against 66.4, in one run each, so it was not adopted.

The night was then run again, in turn with 0.5.0, on a later build with neither. The bytes were checked around every write.

| | 0.5.0 | Now |
|---|--:|--:|
| Flocks an hour | 11,700, 14,600, 13,800 | 24,600, 32,000, 27,700 |
| Worst time to running | 2.2, 2.4, 2.0 s | 2.0, 1.8, 1.85 s |
| Worst outage | 1.55, 1.8, 1.4 s | 1.5, 1.5, 1.5 s |
| Processor seconds for each GB written | 168, 150, 185 | 65, 72, 84 |
| Link bytes over the writes' compressed size | 1.031, 1.030, 1.030 | 1.028, 1.029, 1.030 |

That meets the target, narrowly. The build also has other changes to the link, and two runs of one just before it gave 22,800 and 24,600,
so no one change can be credited. **The outage is now no better than 0.5.0's.** Those two runs had 1.2 s, and the earlier entry's 1.0.
The launch is not slower, so the boots' reads are. The cause was not found.

## Stored bytes

The [model](repeat-moves.md#an-old-disk) said that this target and the one for space exclude each other. The same patch has a switch for the rule, and a cluster agrees.

| A chunk is copied when it is | `stored-old`: stored | After 60 nights: space | A first copy |
|---|--:|--:|--:|
| **At most half live** | 1.75, 1.84 | 1.12 | 1.12 |
| At most a quarter | 1.32 | 1.40 | 1.42 |
| Never | 1.25 | 1.85 | 1.85 |
| The targets | 1.3 | 1.25 | 1.15 |

The first row's last two figures are the earlier entry's. Copies are freed by collection and stay inside a site. Dead blocks stay for good and cross the link. So the rule stays.

## Small writes to an arriving disk

| A writer waited when | Now |
|---|---|
| Over 16,000 sectors lay in missing blocks | The limit is 65,536. Carried sectors no longer count towards the next fold, which is what had kept it low. Beyond it a fold waits for the excess, and not for all |
| The top page was missing | It stays. A fold needs that page to add a patch. Sending it with the hand-over would add up to 65 kB a disk to every outage, for a guest that can read nothing anyway |

No limit at all would need a map that can name part of a block. Three other faults turned up on the way.

- Each fold that failed had first journalled the carried sectors again, so a run of failures grew the host's memory without bound. Their sum is now bounded. This was found by reading, and has no test.
- A snapshot that needed a missing block failed once the link had been cut for a few seconds, though the manual says that it waits. Its test had passed only by healing the link in time.
- A journal stayed on a node whose drain began while the segment was being made. The writer took a node that was already draining for a last resort. This fits one failure of the drain's test under load.

## Checks that were owed

`large` ran once with `CHECKED=8TiB`. After the move, with the link cut, all 4.3 TB of its 40 disks were read back and were right. That took 37 minutes.
`busier`'s 60 disks, 6.4 TB, were all right too, and took 17. Neither run was at the timed runs' priority. `busier` reached only a third of its rate of writes,
and its snapshots took 0.17 and 0.39 s.

`bench/warm.py FLOCKSHIFT fleet 60` ran again: 200 flocks, each with 15 minutes' changes in every minute. In 1,864 samples the age had a median of 31.0 s and a worst of 60.5 s.
None of 1,204 copies failed. A round took 27.3 kB and 0.36 processor seconds.
