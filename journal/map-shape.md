# The shape of a map

## Problem

A move may not cost time in proportion to a flock's size before the launch, so maps load lazily and
the round trips of a cold read equal the map's depth. Against that, every changed block rewrites one
page at each level, and those pages cross the link.

## Options

These were settled by arithmetic before anything ran, since every other crate depends on them. For
32 KiB chunks and 37-byte extents:

| Span, fan-out | Leaf | Levels for 60 GB | Chunks cut short by span ends | Leaves for 3 TB |
|---|--:|--:|--:|--:|
| 1 MiB, 64 | 1.2 kB | 4 | 1 in 32 | 2.9 million |
| 4 MiB, 256 | 4.7 kB | 3 | 1 in 128 | 720,000 |
| 16 MiB, 256 | 19 kB | 3 | 1 in 512 | 180,000 |

The leaves of a fully scattered change weigh the same in all three, about 3.4 GB for 3 TB. The
choice only moves the cost of a sparse change, and of the pages that a boot touches.

Letting chunks cross spans would avoid the forced cuts, but a leaf would then depend on its
neighbour's bytes. Imports could not hash spans in parallel, nor upload one disk from many machines.

## Choice

4 MiB and 256: the smallest leaf that keeps Larkspur's disks at three levels.

- A page does not hold its own position, so equal spans share a page.
- A branch entry counts the non-zero blocks below it. Sizes, progress and estimates then need no walk.
- One bit of a fingerprint says whether it names a page. The alternative was a kind beside every
  fingerprint in every message and index key. The bit lets one function verify any chunk, and
  costs one bit of 256.
- Extents are fixed-width rather than varints. That wastes about 2 bytes in 37, and keeps unchanged
  entries byte-identical, which the link's coding against an earlier page relies on.
- A fold does not seal its new pages. A seal promises a stamp for everything below it, and a fold
  inherits its parent's chunks without looking at them.

Chunk size, and slices against re-cutting, were measured later and have their own entries.
