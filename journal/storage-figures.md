# Earlier figures of the store, placement and imports

These stood in the manual until release 0.6.0, and were taken on releases up to 0.5.0. The run of 300 million entries and the other backup tools have not been repeated.

## The store

All figures are single runs on a virtual machine with 32 AMD EPYC cores, 125 GiB of memory and ext4 on
a virtual disk. The machine was busy with other work, so rates vary about twofold from run to run.

### The index

```sh
cargo run --release -p flockshift-store --example density -- DIR 3 30 300
```

This drives the real store with one-byte chunks, in batches of 2,048, and checks every answer. Nine
tenths of each step is inserted range by range, as in catch-up, and the last tenth in random order. Each
restart follows an exit without any shutdown. The cycle marks 31 entries in 32. The run had six cores, at
load averages of 9 to 74, and took 20 minutes and 18 GB of disk.

| Entries | 3 million | 30 million | 300 million |
|---|--:|--:|--:|
| Index on disk, bytes per entry | 44 | 44 | 45 |
| Durable inserts/s, by range | 480,000 | 665,000 | 519,000 |
| Durable inserts/s, random, 8 threads | 350,000 | 243,000 | 187,000 |
| Durable raises/s, 8 threads | 286,000 | 188,000 | 142,000 |
| Hits/s, 1 thread, warm page cache | 93,000 | 47,000 | 39,000 |
| Hits/s, 8 threads, warm | 325,000 | 138,000 | 153,000 |
| Hits/s, 8 threads, starting cold | 93,000 | 44,000 | 18,000 |
| Misses/s, 8 threads, warm | 623,000 | 589,000 | 314,000 |
| Misses/s, 8 threads, starting cold | 385,000 | 196,000 | 39,000 |
| Restart, warm | 0.2 s | 2.0 s | 0.3 s |
| Peak memory while inserting | 52 MiB | 201 MiB | 391 MiB |
| Peak memory in look-ups and a cycle | 95 MiB | 185 MiB | 197 MiB |
| Cycle: gather marks | 0.1 s | 2.7 s | 43 s |
| Cycle: save and check them | 1.5 s | 12 s | 111 s |
| Cycle: reseal | 0.1 s | 1.6 s | 18 s |
| Cycle: sweep | 1.3 s | 16 s | 157 s |

Memory is the process's resident size, without the kernel's page cache. At 300 million it is 0.7 bytes
an entry, or 1.4 at the peak of inserting. Restart time follows the records since the last checkpoint more
than the index's size: another run at 300 million took 2.8 s. The cycle's rows leave out the walk over the
maps, which reads one entry in 128.

### Chunks

```sh
cargo run --release -p flockshift-store --example throughput -- DIR
```

This measures synced puts and cached reads. [The journal](index.md#throughput) has the figures of an earlier build.

### Extrapolated, not measured

These scale the 300-million column in proportion, for 300 nodes and three copies.

| Per node | 2 PB, 32 KiB chunks | 2 PB, 8 KiB chunks | 20 PB, 32 KiB chunks | 20 PB, 8 KiB chunks |
|---|--:|--:|--:|--:|
| Entries | 625 million | 2.5 billion | 6.25 billion | 25 billion |
| Index on disk | 28 GB | 112 GB | 280 GB | 1.1 TB |
| Marks on disk, three cycles | 15 GB | 60 GB | 150 GB | 600 GB |
| Memory, plus the walk's during a cycle | 0.4 + 0.2 GB | 0.5 + 0.7 GB | 0.6 + 1.6 GB | 1.1 + 7 GB |
| A cycle, without the walk | 11 min | 46 min | 1.9 h | 7.6 h |

Chunks average 32 KiB today. The last column's cycle would take a whole night, so such a site needs more nodes.

The store's own memory is capped by its cache and its checkpoint interval, apart from a small table of contents per
index file. So the memory row is the measured peak plus 0.03 bytes an entry. That may be low, since the peak doubled
from 30 to 300 million entries.

At these sizes the index outgrows the page cache, so the cold figures apply, and a cycle reads it from the disk. A
10 Gbit/s link brings about 76,000 chunks of 16 KiB a second. Each is looked for twice at two owners and
once more at each of three when it is written, which is 1,800 misses a second per node: a twentieth of the
cold rate. Rebuilding an index reads the whole
disk, which takes hours at these sizes.

## Placement

`cargo run --release -p flockshift-site --example replication -- NODES 20000` runs the nodes as threads of one
process, over TLS on loopback, with 64 callers and 32 KiB chunks that compress two to one. These are single
runs on a 32-core AMD EPYC VM with one disk, shared with other work (load average about 80). Across runs the
rates varied up to sixfold and the CPU times under twofold. CPU is the client's and all the nodes' together.

| | 5 nodes | 30 nodes |
|---|--:|--:|
| put, chunks/s (CPU per chunk) | 24,000 (237 µs) | 28,000 (335 µs) |
| read from the page cache | 73,000 (83 µs) | 137,000 (122 µs) |
| have, present | 474,000 (10 µs) | 1,330,000 (13 µs) |
| have, raising the stamp | 209,000 (22 µs) | 721,000 (22 µs) |
| One guest's read, median / p99 | 0.6 / 3.3 ms | 0.6 / 3.3 ms |
| The same beside bulk writes | 0.8 / 10.5 ms | 0.6 / 7.2 ms |
| The same just after a node is paused | 0.7 / 1.7 ms | 0.6 / 3.0 ms |
| A wiped node's repair, with no guests | 26,900 chunks in 0.8 s | 4,600 chunks in 0.4 s |
| `status` | 4 ms | 4 ms |

## Import and export

`bench/import-export.sh` imports and exports six Debian VMs (5.5 GB of data in 26 GB of sparse
images), syncs, and compares every byte. The whole five-node site, which stores three copies, runs
on the same six cores as the client. The images are read from tmpfs, and everything is written to ext4.
The tools took turns on an AMD EPYC VM whose cores and disk were shared, at load averages of 9 to 29.

```sh
TMPDIR=DIR bench/import-export.sh target/release/flockshift 20-25 images/*.n1.raw
```

| Seconds, for each run | Import | Export |
|---|--:|--:|
| Flockshift | 3.8, 3.8, 3.9 | 3.5, 2.6, 2.8 |
| borg 1.2 | 9.1, 11.3, 10.1 | 6.9, 7.4, 6.6 |
| restic 0.14 | 20.4, 21.6, 21.1 | 13.6, 11.9, 16.6 |
| casync 2 | 26.0, 32.0, 31.3 | 10.4, 13.7, 12.4 |
| `cp --sparse=always` | 2.7, 3.7, 2.6 | 2.5, 3.5, 2.6 |

By the medians, import is 2.7 and export 2.5 times as fast as borg, so the target of three times is missed.
The import is bound by CPU, about half of it the site's. The export is close to a plain copy, which misses
that target too.

Importing the same images again takes 1.0 s, and an `--update` to the next night's 2.4 s. A 4 TiB file with 131 MB of
scattered data imports in 1.4 s and exports in 0.7. The client holds a fixed number of 4 MiB spans at a time, and
peaked at 395 MB in an import and 265 MB in an export.
