# Chunk size, and slices of a parent

## The problem

Small chunks match more and cost more fingerprints. And a disk that changes can be mapped in two
ways: cut *afresh*, so that equal bytes always give equal chunks, or as *slices* of its parent's
chunks with only the changed blocks cut. Slices make a 4 KiB write cost 4 KiB, but make a map
depend on its history.

## Built and measured

[switches.patch](chunk-size/switches.patch) applies to `0edc798`. It sets the chunker's mean size, and makes
folds and updates cut every changed span afresh. [real.sh](chunk-size/real.sh) runs the six Debian VMs through
it, and `flockshift bench --data 64MB --seed 21 --nodes 3 --hosts 1` a synthetic flock. One run each. Sent is
every byte on the link, and stored is one compressed copy, both in MB.

| | 8 KiB | 16 KiB | **32 KiB** | 64 KiB | 32 KiB, always afresh |
|---|--:|--:|--:|--:|--:|
| Night 1, base held: sent | 371.9 | 367.6 | 366.3 | 373.9 | 367.0 |
| Stored | 488.5 | 473.2 | 465.1 | 466.2 | 465.1 |
| Night 2: sent | 40.0 | 38.5 | 38.1 | 38.4 | 38.2 |
| Stored | 80.7 | 76.0 | 73.3 | 72.2 | 82.5 |
| Night 2, which the destination imported by itself: sent | 9.8 | 11.6 | 13.5 | 15.5 | 0.0 |
| Clone with 1% of blocks changed and no known parent, base only at the destination: sent | 5.1 | 4.2 | 3.0 | 2.7 | 2.8 |
| The same clone, imported beside its base: stored | 8.8 | 13.0 | 24.4 | 36.5 | 24.4 |
| Synthetic, over the minimum: base missing | 1.07 | 1.07 | 1.11 | 1.17 | |
| Base only at the destination | 1.09 | 1.09 | 1.14 | 1.23 | |
| Repeat, written by guests | 0.78 | 0.78 | 0.76 | 0.77 | 0.98 |

- On real disks 32 KiB sends least on both nights, though all four sizes are within 5%. On synthetic first
  moves 16 KiB sends 4% less, for twice the index and a new fingerprint for everything stored. 64 KiB misses
  the target of 1.15.
- I expected the scattered clone to favour small chunks, as it does in the study below. On the link the order is
  reversed: [block hashes](link-coding.md#blocks-that-only-the-destination-holds) keep its unchanged blocks home
  at any size, and what remains includes pages, of which small chunks have more. It still costs storage.
- Cutting afresh sends as little as slices on the real night, because the link codes against the basis. It
  stores 13% more, and sends 28% more on the synthetic repeat move, where it also doubled a host's peak memory.
  It wins only when both sites import the same night, by 13.5 MB.

## The study that came first

`journal/disk-studies` (`sizes`) builds both mappings at five sizes for six Debian VMs on two
nights, with the product's cutting rule. A cell is what would cross the link: MB in zstd-3 bundles
of 1 MiB plus 69 bytes a chunk for naming it, and in brackets thousands of chunks. Nothing is coded
against an earlier version, which the link does and which narrows every gap below.

| Case | Mapping | 4 KiB | 16 KiB | 32 KiB | 64 KiB | 128 KiB |
|---|---|--:|--:|--:|--:|--:|
| Night 1, base held | afresh | 414 (418) | 403 (110) | 405 (57) | 416 (29) | 429 (15) |
| | slices | 414 (418) | 400 (110) | 401 (57) | 407 (30) | 414 (16) |
| Night 1, another build of the base held | afresh | 431 | 452 | 469 | 496 | 527 |
| Night 2, night 1 held | afresh | 57 (74) | 61 (26) | 64 (15) | 69 (8) | 75 (5) |
| | slices | 57 (74) | 54 (28) | 54 (19) | 55 (15) | 56 (13) |
| Night 2, imported separately at each site | afresh | 0 | 0 | 0 | 0 | 0 |
| | slices | 0 | 13 | 16 | 20 | 26 |
| Night 2, nothing held | afresh | 618 | 602 | 604 | 617 | 631 |
| | slices | 618 | 603 | 605 | 617 | 631 |
| Base with 1% of blocks changed, scattered | afresh | 2.0 | 11.9 | 21.9 | 37.4 | 60.5 |
| | slices | 2.0 | 2.0 | 2.0 | 2.0 | 2.0 |
| MB fetched for a boot that reads 88.6 | either | 88.6 | 96.5 | 104.7 | 113 | 130 |

The scattered clone is synthetic: only its block hashes change, so its blocks compress as the
base's do. Imported with no known parent it is the "afresh" row; written by a guest, "slices".

## What it showed

- We expected 4 KiB chunks to send the least. Once names are counted they do not, except against
  an unrelated base, and they need seven times the index.
- Between 16 and 64 KiB the bytes hardly move when the parent is known. 32 KiB is within 1% of
  16 KiB there, with about half the fingerprints. 64 KiB would halve them again for 6% more against an
  unrelated base, 8% more per boot and 70% more on scattered changes with no parent.
- Slices save 16% on a real night and a factor of 11 on scattered writes. Cutting afresh also has
  to read the neighbours of every write, which a disk that is still arriving does not have.
- We expected the dead parts of sliced chunks to weigh on a first copy and on boots. They added
  0.2% to the copy and nothing to the boot, after one night. Many nights were not measured.
- Slices lose in one case: the same bytes reach two sites by different histories. That cost 16 MB
  where cutting afresh costs nothing, against 604 MB for the flock.
- The weak case is a clone with scattered writes that is imported with no known parent. It stores
  12 times what changed (62 MB for 5), and only the link's coding wins that back.

## Chosen

32 KiB. An import cuts afresh, so both sites get the same root for the same image. A fold keeps
slices. A span is cut afresh once it has over 640 extents (a fresh one has about 128), or once its
chunks hold over twice its live blocks. Uniform random writes tip all spans over at about the same
time, so a fold rewrites at most two spans more than it has data for, and never while a cut or a
move is waiting.
