# Chunk size, and slices of a parent

## The problem

Small chunks match more and cost more fingerprints. And a disk that changes can be mapped in two
ways: cut *afresh*, so that equal bytes always give equal chunks, or as *slices* of its parent's
chunks with only the changed blocks cut. Slices make a 4 KiB write cost 4 KiB, but make a map
depend on its history.

## Method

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
  12 times what changed (62 MB for 5), and only the link's coding can win that back.

## Chosen

32 KiB. An import cuts afresh, so both sites get the same root for the same image. A fold keeps
slices. A span is cut afresh once it has over 640 extents (a fresh one has about 128), or once its
chunks hold over twice its live blocks. Uniform random writes tip all spans over at about the same
time, so a fold rewrites at most two spans more than it has data for, and never while a cut or a
move is waiting.
