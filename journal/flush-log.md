# One sync for a flush

## The problem

A flush synced a segment's entries and then its mark, on each of three nodes and for each disk apart. The second sync is what tells
[damage from a tear](journal-damage.md).

## The device

Medians of 8 KiB written and synced in a loop, 0.7 s each. This was ext4 without a journal on a virtual disk, at a load of about 150.

| Way | µs |
|---|--:|
| Append, and sync data and mark in turn | 2,139 |
| Append, and sync once | 1,843 |
| Overwrite, and sync twice | 415 |
| Overwrite, and sync once | 66 |
| The same with `O_DIRECT` | 167, and 65 to 137 in later loops |

So growing the file costs more than the second sync does.

## Options

Only the last was built.

| Option | Why it lost |
|---|---|
| Pre-written segments, where a tear shows as filler | Every journal byte is written twice, and each disk still syncs alone. A few bytes of filler at a sector's end cannot be told from data |
| A mark in the same sync as the data | It can reach the disk first, on all three nodes, and a plain power cut then looks like damage |
| One log in place of the segments | It needs a cleaner, and a new recovery |
| **A shared ring in front of the segments** | Small flushed writes are written twice. The segments' files and their recovery stay |

Each sector of the ring has a checksum and a number. A tear leaves sound sectors of the lap before, so any unsound one is damage, zeros included.
A record spans more than a page, so one bad page cannot hide its owner. A copy whose last record is damaged gives its sound bytes,
but has no say in the journal's length. If more is damaged in one place, that goes for all of the node's segments.

The host also sends a sync along with the append when the guest's last flush followed a single append.

## Gain

| One disk, write and flush | Before | After |
|---|--:|--:|
| `fdatasync` calls on the host and three nodes | 6.03 | 3.09 |
| Context switches | 53 | 31, and 29 with [repolling](guest-io.md) |

These are counts over 2,000 flushes. The ring and the early sync were not measured apart, nor was `O_DIRECT` in the product.

## Costs

- 32 MiB on each node whose guests flush often, and a scan of it at the next start.
- With 16 flushing disks, 13.2 disk bytes for each byte where there were 10.7, in single runs of 3 s that include making the rings.
- In a site of one node, 4.5 KiB of damage in the ring's live part can cost every open journal at the next start, and not one.
- A device that confirms a write and loses it passes for a tear, as a lost mark did.

## Checks

`ring.rs` tries all 65,536 ways to tear a commit, and as many to damage it. `cases/storage/promise-logged-flushes-outlive-a-power-cut.py` cuts
the power of real file systems after more than a lap. Read errors in the ring have no test.
