# An hour of minutes in the catalog

## The problem

At an interval of 5 s, the old default of the last 12 snapshots and 7 daily ones kept a minute of history, and corruption crosses in seconds.
The default now adds one for each of 60 minutes and 24 hours. That is about 100 snapshots a flock, and 1,000 flocks of 40 disks must fit in 1 GB: 10 kB each.

The last 12 stay in the default. Without them the snapshot before the newest can be a minute old, and one that `show` has just named is gone at the next turn.
So a new schedule keeps all that one of 0.9.0 would.

## What a snapshot cost

`bench/history.py FLOCKSHIFT 200 100` restores one voter with 20,000 snapshots. Every disk changes each time and has a boot profile, and each VM has its own ids and card.
Runs were single, with the developers' build, on a busy 32-core machine and in memory. An empty node's process has 28 to 42 MB.

| | A snapshot's JSON | Process | File | Start |
|---|--:|--:|--:|--:|
| Before | 33.7 kB | 336 and 359 MB | 1,001 MB | 5.7 and 5.2 s |
| Outlines alone | 14.7 kB | 258 MB | 516 MB | 4.4 s |
| Compressed rows alone | 33.7 kB | 312 MB | 252 MB | 1.5 s |
| Both | 14.7 kB | 239 and 230 MB | 129 MB | 1.3 and 1.1 s |
| Both, with 1,000 flocks | 14.7 kB | 790 MB | 644 MB | 4.9 s |

The first row would have been about 1.6 GB of memory and 5 GB of file at 1,000 flocks. That was not run. The floor is one hash and count for each changed disk, about 1.5 kB.

## Options

| Option | Why not, or why |
|---|---|
| **Outlines.** A scheduled snapshot stores its disks' roots, and shares the VMs' descriptions and boot profiles with the flock's others | Chosen. It also takes 19 kB from each turn's commit at both sites. An outline is named by its hash, so storing one needs no read, and goes with the last entry that names it |
| **Compressed rows.** The file holds large values as memory already did | Chosen. Checkpoints no longer decompress, and a start no longer compresses. The file's format is 3, and rows of format 2 stay until they change |
| Outlines for every snapshot | Named snapshots are few, and a backup is easier to read with them whole |
| Share the pins of profiles too | It would save 4.6 kB of JSON. But damage is traced to a snapshot by its one pin, and an arriving snapshot's pin is covered by its transfer |
| Store only the roots that changed | It helps only idle disks, and makes pruning rewrite the neighbours |

## What still grows

A flock's record lists its snapshots, at 416 bytes each, and every transaction on the flock carries it. Four flocks of 40 disks, one of them busy, were cut each second,
with about 2.8 cuts for each copy. Keeping 100 and not 3 changed no count of commits, reads or calls. It raised the bytes of calls from 2.1 to 5.3 MB a copy, and
processor time from 499 to 540 ms, in one run each. With the mended scheduler, `bench/turns.py --flocks 4 --every 1 --keep 100 --settle 115 --seconds 25 --hosts 2 --nodes 3`
gave 3.5 MB and 414 ms, against 1.6 MB and 411 ms with `--keep 3`. Those times are mostly the idle cluster's, so they hide a few milliseconds. The cure is a record of its own for the older entries. That was not built, since every rule reads the list with no I/O.
