# Measurements of the parts, in 0.6.0 to 0.8.0

This was a page of the manual until 0.10.0. [The manual](../docs/performance.md) has the present figures. **These figures are of release 0.6.0 unless a section names another**, and have not been measured again.
Later fixes made some paths slower, [in 0.7.0](cost-of-0.7.0.md) and [in 0.9.0](cost-of-0.9.0.md). All ran on one 32-core AMD EPYC VM with no working KVM.

## Commands

Whole commands from the shell, with `--disks-only` on `dev up` (80 ms, 10 Gbit/s). Release build, on 32 cores that other
work kept at a load of 100 to 160. The first two rows are measured as for [changes](#changes-to-a-flock), and the rest by `bench/busy.sh`.

| Command | Time |
|---|---|
| `launch`, `snapshot`, `stop` and `restore` of 60 VMs with 3 TB | 0.03 to 0.09 s |
| `verify` of them, which reads the 50 GB that they share once | 13 to 14 s |
| `move` of 40 idle disks of 100 GiB that have been there before | 0.4 to 0.8 s |
| The same while they are written, with 340 MB to send | launched after 1 to 2 s, and complete after 4 to 7 s. One run in four took 6 and 12 s |
| 20 moves at once, of three old and busy 1 GiB disks each, with 360 MB to send in all | all complete after 3 s |

With 60 VMs of 1 MiB, data that the destination holds costs 4 kB on the link to copy and 8 kB to move, by
the emulator's count in the test `a_snapshot_that_the_destination_holds_costs_under_100_kb`.

## Changes to a flock

```sh
bench/commands.sh target/release/flockshift 1 16MB
bench/commands.sh target/release/flockshift 60 50GB --squeeze 5 --bases 1
```

Seconds for the whole command, with `--disks-only`, while the flock runs and while it is stopped. They are the ranges of three runs and of two, with the data in memory,
on 32 cores at a load of 80 to 200. The 60 VMs are clones of one synthetic disk with 50 GB of data, and each has 500 scattered writes of its own.

| Command | 1 VM with 16 MB | 60 VMs with 3 TB |
|---|--:|--:|
| `disk resize`, to 1 TiB | 0.04 to 0.06 | 0.03 to 0.05 |
| `disk resize`, to 9 MiB | 0.03 to 0.05 | 0.03 to 0.04 |
| `disk add --size 1TiB` | 0.04 to 0.07 | 0.03 to 0.06 |
| `disk rm` | 0.02 to 0.04 | 0.02 to 0.04 |
| `vm add`, with an empty disk | 0.04 to 0.08 | 0.05 to 0.06 |
| `vm set` | 0.02 to 0.06 | 0.02 to 0.04 |
| `vm rm` | 0.02 to 0.07 | 0.03 to 0.06 |
| `launch --vm` | 0.03 to 0.06 | 0.04 to 0.06 |
| `stop --vm` | 0.03 to 0.25 | 0.04 to 0.05 |
| `restore --vm` | 0.03 to 0.06 | 0.03 to 0.08 |
| `export --vm`, of an empty disk | 0.03 to 0.06 | 0.03 to 0.09 |

An image takes as long to add as [to import](#import-and-export). `restore --vm` and `export --vm` snapshot the whole of a
running flock first.

A clone of a Debian image that the destination held, grown from 4 GiB to 2 TiB while it was served, put 2.6 kB on the link.

## Projects

Seconds for the whole command, measured as for [changes](#changes-to-a-flock).

| Command | 1 VM with 16 MB | 60 VMs with 3 TB |
|---|--:|--:|
| `project set` | 0.03 to 0.04 | 0.03 |
| `project ls` | 0.02 to 0.03 | 0.02 |
| `ls` | 0.03 | 0.01 to 0.02 |
| `audit` | 0.03 | 0.02 to 0.03 |

A search of 50,000 audit entries takes 0.12 s. Under a quota, a small import takes 59 to 72 ms in an empty project and 57 to 95 ms in one
of 2,000 flocks (`bench/quotas.sh`, three runs at a load of 70 to 85). One project's checks take turns, which allowed 64 to 70 such imports a second.

`bench/neighbours.sh` counts one project's synced writes while two others write on the same host. These are medians of
three, on one busy machine with the data in memory, where idle neighbours leave it 1,005 a second.

| The two neighbours write | No limit | Limited to 2,000 operations and 20 MiB a second |
|---|--:|--:|
| 1 MiB at a time | 91 | 821 |
| 4 KiB at a time | 378 | 595 |

## Import and export

```sh
TMPDIR=/dev/shm TOOLS="flockshift cp" bench/import-export.sh target/release/flockshift 20-25 images/*.n1.raw
```

This imports and exports six Debian VMs (5.5 GB of data in 26 GB of sparse images), and compares every byte. The whole five-node site, which stores three copies,
runs on the same six cores as the client. All files were in memory, on an AMD EPYC VM that was busy with other work.

| Seconds, for each run | Import | Export |
|---|--:|--:|
| Flockshift | 4.1, 3.8, 3.9 | 2.6, 2.7, 2.7 |
| `cp --sparse=always` | 1.2 | 1.5 |

The import is bound by processors. With all 32 cores and the site on ext4, it took 2.2 s. Importing the same images again took 0.7 s, and an `--update` to the next night's 1.1 s.

[The journal](storage-figures.md#import-and-export) compares an earlier release with borg, restic and casync, and gives the client's memory.

## Following and serving

```sh
cargo build --release
FLOCKSHIFT_BIN=target/release/flockshift PYTHONPATH=cases/lib python3 journal/following-running-vms/measure.py qemu 4 768 400
```

This follows VMs with one qcow2 disk each, cuts over with `--disks-only`, writes 1,000 blocks, serves the result, and compares every byte. No guest is booted: a script writes through each QEMU's monitor,
and scatters twelve more writes as it shuts down. It was a quick build, with three nodes and all files in memory, on 32 cores with a load of over 100. Each figure is of one run.

| Seconds | QEMU, 1 GiB | QEMU, 4 × 768 GiB | libvirt, 1 GiB | libvirt, 4 × 768 GiB |
|---|--:|--:|--:|--:|
| MiB of data in each sparse disk | 100 | 400 | 100 | 100 |
| The first copy | 1.8 | 8.7 | 3.3 | 8.3 |
| `downtime_s`, with the shutdown | 0.3 | 0.6 | 3.8 | 4.8 |
| Of that, after the last power-off | 0.2 | 0.5 | 2.7 | 3.4 |
| Starting `serve` and reading 11 bytes | 0.1 | 0.2 | 0.2 | 0.2 |
| Listing one disk's changed blocks | 0.03 | 0.2 | 0.05 | 0.2 |
| `nbdcopy` of one disk, and its `export` | 0.6, 0.6 | 2.4, 1.7 | 0.8, 0.7 | 1.0, 1.1 |

With a load of 180, the last column's `downtime_s` was 8.7. Terabytes of real data have not been tried.

## Cuts

```sh
cargo test --release -p flockshift --test cluster -- cut::timing --ignored --nocapture
```

60 VMs on 6 hosts each write a random block every 10 ms through 100 snapshots. The disks are sparse,
with one block in every 16 MiB.

These are one run of the development build, with priority over other work that kept the load average near 50.

| | 1 GiB disks | 100 GiB disks |
|---|--:|--:|
| Pauses of a host's writes, of 600: within 1 ms, 5 ms, 20 ms | 441, 587, 600 | 321, 567, 600 |
| The `snapshot` command: median, p99 | 89 ms, 138 ms | 108 ms, 142 ms |
| Slowest write of any VM during it: median, p99 | 11 ms, 17 ms | 14 ms, 25 ms |
| The same in the 300 ms before it | 8 ms, 16 ms | 9 ms, 14 ms |
| `launch --disks-only` | 66 ms | 120 ms |
| An agent's memory for each idle disk | 0.55 MiB | 0.50 MiB |

```sh
CUT_SNAPSHOTS=300 CUT_SEED=2 cargo test -p flockshift --test cluster -- cut::faults --nocapture
```

This writes twelve counters to the disks of the 60 VMs in turn, so that an inconsistent snapshot shows, while hosts
and coordinators are killed and paused. In an earlier build's run with three counters and 103 faults, 300 snapshots were saved and
12 failed. None was torn or missing.

## Guest I/O

Release 0.7.0, on an idle machine.

`bench/disk-io.sh target/release/flockshift` runs fio against a 256 MiB disk on a local site of
three storage nodes, and against qemu-nbd serving the same image from the page cache. The two take
turns. Cells are medians of three runs. All nodes share one disk.

| Operations per second | Flockshift | qemu-nbd | Ratio |
|---|--:|--:|--:|
| First sequential read, 128 KiB, 1 in flight | 5,657 | 3,336 | 1.7 |
| First sequential read, 1 MiB, 8 in flight | 1,153 | 1,008 | 1.1 |
| Cached random read, 4 KiB, 1 in flight | 10,852 | 7,121 | 1.5 |
| Cached random read, 4 KiB, 16 in flight | 100,855 | 29,257 | 3.4 |
| Cached sequential read, 1 MiB, 8 in flight | 3,632 | 1,347 | 2.7 |
| Write and flush, 4 KiB | 568 | 2,130 | 0.27 |
| Random write, 4 KiB, 1 in flight | 2,271 | 6,254 | 0.36 |
| Random write, 4 KiB, 16 in flight | 11,851 | 31,486 | 0.38 |
| Sequential write and final flush, 1 MiB, 8 in flight | 210 | 653 | 0.32 |

Writes are slower because each goes to three other nodes before it is answered. The rows of writes were measured without the flush log.
[The journal](cost-of-0.9.0.md) compares them between 0.8.0 and 0.9.0.

`bench/io-vs-ceph.py target/release/flockshift ceph --runs 3` compares disks with Ceph RBD's, and `--faults` kills and pauses each
storage node under load. [Performance](figures-0.8.0.md#guests-disks-beside-ceph) has that comparison for 0.8.0.

Allow a host about 400 MiB beyond its cache for a guest that writes without pause.

## Busy and old disks

From `bench/busy.sh` and `bench/warm.py FLOCKSHIFT age 60`, with the data in memory, at a load of 100 to 160. The journal has the runs, in [two](repeat-moves.md) [entries](old-disks.md).

| | |
|---|--:|
| A snapshot of 40 full disks of 100 GiB that each take 100 scattered writes a second | 0.1 s |
| That flock's repeat move, until it is launched. An idle one takes 0.4 to 0.55 s | 0.7 s |
| Stored for each copy of scattered writes, over their compressed size | 1.06 to 1.25 |
| The same on a disk that is 30 nights old, when compaction is at its peak, until collection | 1.8 |
| A disk after 60 nights of 3%, over a fresh import: space, and a first copy's bytes | 1.12 |
| Its uncached sequential reads, over a fresh import's, by 128 KiB and by 1 MiB | 0.96 and 0.82 |

## The catalog

`cargo run --release -p flockshift-catalog --example load` runs five voters and 500 nodes in one process over loopback. Each node
sends heartbeats and mirrors the members and its own records. The figures are single runs on a 32-core AMD
EPYC VM that other work overloaded about three times, so read them as upper bounds on time.

| Measure | |
|---|---|
| Idle CPU, voters and all 500 nodes together | 0.07 cores |
| Read one record, median | 0.25 ms |
| Read and write one record, median | 2.1 ms |
| Read and write 300 records until 60 hosts' mirrors have them, median | 13 ms |
| 200 writers, transactions a second | 9,876 |
| Leader killed, until the next write | 0.08 to 0.16 s |

`--example busy -- 130000 2` measures the peak, and then [three times that load](catalog-overload.md).

`bench/warm.py FLOCKSHIFT year 200` gives three voters a year of daily snapshots: 73,000, of 50 VMs each.

| Measure | |
|---|---|
| A voter's memory | 0.77 GB, which grows with the history |
| A backup of 2.5 GB | 14 s, and 0.91 GB at the node that serves it |
| Other writes meanwhile | 0.16 s, and at worst 0.75 s, with no election |

`bench/history.py FLOCKSHIFT 1000 100` gives one voter what the default rules keep of 1,000 flocks of 40 busy disks. In one run with the developers' build, its
process took 0.79 GB and its file 0.64 GB.

With the leader paused or cut off, the next write takes 1.4 s in the simulation.

## Vouching

This was an early build of 0.8.0. `cargo run --release -p flockshift-catalog --example load` has five voters and 500 nodes, 300 of them storage nodes, in one process
on a 32-core AMD EPYC VM. In three runs, reading and writing a record took 2.6 to 3.1 ms at the median, against 1.8 to 2.4 ms with no
vouching. 200 writers made 10,900 to 13,400 transactions a second, against 11,400 to 12,600. A guest's write or flush sends no further message.

`cargo test -p flockshift-catalog epoch` runs the model and the tests, and `-- --ignored` the larger searches.

## Replication

`cargo run --release -p flockshift-site --example replication -- NODES 20000` runs the nodes as threads of one
process, over TLS on loopback, with 64 callers and 32 KiB chunks that compress two to one. These are single
runs on a 32-core AMD EPYC VM with one ext4 disk, ahead of other work that kept its load near 200. Processor time is the client's and all the nodes' together.

| | 5 nodes | 30 nodes |
|---|--:|--:|
| put, chunks/s (processor time for each) | 32,000 (164 µs) | 42,000 (232 µs) |
| read from the page cache | 118,000 (66 µs) | 151,000 (93 µs) |
| have, present | 1,750,000 (4 µs) | 1,760,000 (6 µs) |
| have, raising the stamp | 447,000 (9 µs) | 812,000 (13 µs) |
| One guest's read, median / p99 | 0.2 / 3.5 ms | 0.3 / 2.0 ms |
| The same beside bulk writes | 0.3 / 4.6 ms | 0.3 / 4.2 ms |
| The same just after a node is paused | 0.2 / 2.8 ms | 0.3 / 0.6 ms |
| A wiped node's repair, with no guests | 27,100 chunks in 0.8 s | 4,400 chunks in 0.2 s |
| `status` | 3 ms | 10 ms |

On a large site, a storage node's processor time follows its calls more than its bytes. Each link node calls each storage node several times a second during a transfer,
so a few large link nodes cost the storage nodes less than many small ones.

In an early build of 0.8.0, after 10 s away from 2,000 new chunks a second, a node with 3 million entries caught up in 0.4 to 0.6 s, with 8 MB of traffic and 125,000 entries read.
With nothing remembered it took 7 to 8 s. That is `cargo run --release -p flockshift-site --example catch_up -- 3000000` on six cores of an AMD EPYC VM.

## The chunk store

These are single runs on a 32-core AMD EPYC VM with ext4 on a virtual disk. Other work kept its load between 100 and 260, so an idle machine is faster.

```sh
cargo run --release -p flockshift-store --example throughput -- DIR
```

Stored chunks are 16 KiB. Puts are synced, and reads come from the page cache.

| Callers × chunks in a call | Put, MB/s | Put, median and p99, ms | Read, MB/s |
|---|--:|--:|--:|
| 1 × 1 | 31 | 0.5, 1.4 | 1,200 |
| 16 × 1 | 131 | 1.5, 7.5 | 10,000 |
| 1 × 64 | 683 | 1.5, 3.2 | 1,200 |
| 8 × 64 | 1,217 | 6.3, 16 | 5,600 |

## The index

```sh
cargo run --release -p flockshift-store --example density -- DIR 3 30
```

This drives the real store with one-byte chunks, on six shared cores, and checks every answer. Each restart follows an exit without any shutdown.

| Entries | 3 million | 30 million |
|---|--:|--:|
| Index on disk, bytes per entry | 44 | 44 |
| Durable inserts/s, by range | 387,000 | 383,000 |
| Durable inserts/s, random, 8 threads | 550,000 | 120,000 |
| Durable raises/s, 8 threads | 224,000 | 59,000 |
| Hits and misses/s, 8 threads, warm page cache | 234,000 and 592,000 | 55,000 and 103,000 |
| The same, starting cold | 93,000 and 521,000 | 20,000 and 37,000 |
| Restart | 0.2 s | 0.8 s |
| Peak memory, without the page cache | 106 MiB | 211 MiB |
| A collection cycle, without the walk over the maps | 2.6 s | 57 s |

A site of 300 nodes that holds 2 PB has about 625 million entries on each, so 28 GB of index. That is extrapolated.
[The journal](storage-figures.md#the-store) has an earlier release's run of 300 million entries, and the memory and cycle times that follow from it.
