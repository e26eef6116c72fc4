# A year of snapshots in the catalog

## The problem

200 flocks of 50 VMs, kept daily for a year, are 73,000 snapshots. Each is a description and a pin in
JSON. Voters held them as they were, and a backup held them three more times.

`bench/warm.py FLOCKSHIFT year 200` restores such a catalog to three voters, which are also the link
nodes. It is the worst case: every disk changes every day and has a boot profile, so a snapshot is 35 kB.
Memory is the process's resident size. Runs were single, on a machine with a load of 30 to 110 on 32 cores,
and the new code was the development build. So trust the megabytes more than the seconds.

| | 0.5.0 | Records compressed, and streams | And a bounded search for a basis |
|---|--:|--:|--:|
| A voter at rest | 2,904 to 3,016 MB | 758 to 774 MB | 758 to 775 MB |
| The leader, catching up two empty voters | 9,553 MB | 842 MB | 836 MB |
| Those voters | 5,394 MB | 781 MB | 780 MB |
| `site restore` | 8,205 MB | 763 MB | 762 MB |
| The node that serves a backup of 2.5 GB | 9,319 MB | 893 MB | 988 MB |
| That backup | 46 s | 8 s | 18 s |
| Other writes meanwhile: median, worst | 45 ms, 0.32 s | 37 ms, 0.59 s | 87 ms, 0.38 s |
| A first copy of 8 MiB to that site | 63 s, 4,339 MB | 29 s, 2,303 MB | 1.9 s, 808 MB |

The two new columns have the same backup code, so they show the noise. The elections that had been seen
during a backup were not counted here, and no write waited long enough to suggest one, with 0.5.0 either.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Share unchanged descriptions | It helps only flocks that nobody uses |
| Descriptions in the chunk store, with one root in the catalog | The smallest catalog. But collection would have to follow roots inside blobs, each commit would need a hold, and old records a migration |
| Keep cold records on disk only | Memory would stop growing. But the voter reads its file only at start, and its handling of damage and full disks rests on that |
| Compress in the client | It also shrinks the log, the file and the wire. But nodes of the last release could not read the records during an upgrade, and old records would stay large |
| Compress in the voter's memory alone | No format changes, so mixed releases work and old catalogs shrink at their first start |

The floor for this layout is the hashes: 100 of 32 bytes in the description and again in the pin, so 6.4 kB
a snapshot, against about 10 kB reached. Memory still grows with history, and 1 GB is passed after about
16 months of this worst case. The file is no smaller. Beyond that, the third option is the next step.

## What else held the whole catalog

- **Catching a voter up** encoded everything into one buffer at both ends. Now the same bytes are made and
  consumed in pieces. The checksum goes ahead of the data, so the sender encodes twice.
- **A backup** read pages at one revision, which the leader rebuilds from 32 MiB of history. A busy catalog
  outruns that, and the backup starts again. Now a voter keeps the pointers of any list that takes more than
  a page, until it has been idle for a minute. That needed no new call, and helps every long list.
- **Collection** decoded all pins at once, and now takes a page at a time. It still holds 32 bytes for each
  pinned root, and more while it sends them out. This was not measured, as the benchmark's roots lead nowhere.
- **The search for a basis** decoded every pin, on the path of each first copy. This was not expected, and
  was the worst of them. It now stops after 30,000 roots of snapshots. Each flock's newest snapshot has a second
  pin that sorts before those, as do live disks. In a larger history, a base that is only an old snapshot may be
  missed, which costs link bytes and nothing else. A cache was no use: with 32 link nodes it is nearly always cold.

## A small import beside 2,000 flocks

To borrow a boot profile, an import read every flock of its project and then every disk. Now a disk that has
booted also writes a short record, and its id starts with its project, so an import lists only those. It still
reads about 0.5 kB for each booted disk, which the benchmark does not have.

`bench/warm.py FLOCKSHIFT imports 2000` imports 1 MiB, in turn into a project with 2,000 flocks of ten VMs and
into one with almost none, at the same site. Medians of 31, whole command, on the same busy machine:

| | Full project | Empty project |
|---|--:|--:|
| 0.5.0 | 616 ms | 196 ms |
| Now | 141 ms | 144 ms |

A first version imported the same bytes into both, so the second import had nothing to store and seemed faster.

Disks made by 0.5.0 have no project in their ids. They lend again once a move or a restore has remade them
and they have booted.
