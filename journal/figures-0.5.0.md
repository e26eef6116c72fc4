# The figures of releases 0.2.0 to 0.5.0

This was the manual's page on performance in release 0.5.0. It mixes builds, which it names. [The manual](../docs/performance.md) has the present build's.

**Time to running** is from the move request, with queueing and the cut, to the last VM's last boot read at
the destination. Everything here ran at a round trip of 80 ms over the [emulated link](../docs/lab.md), in release
builds, on one 32-core AMD EPYC VM with 125 GiB. Every byte was checked afterwards with the link cut.

## Moves

```sh
bench/moves.sh target/release/flockshift SET --seed N
```

A flock is 20 VMs of 256 MB, on six storage nodes and two hosts a site, over 100 Mbit/s. Copying it plainly
would take 410 s. Each VM boots with 200 dependent reads, about 11 MB, a tenth of which its recorded boot did
not make. Against 60 GB disks, 80 MB boots and 10 Gbit/s, a disk takes 0.4 times as long on the link and a boot
14 times as long. So this is hard on boot sets, and easy on chains of misses.

Times are in seconds. Cells are the median of three runs on fresh seeds, with the worst in brackets. The baseline is `68a7496`, with every run
listed. Its cases shared their cores, which [its entry](baseline.md) describes, so it is a rough comparison. The peers are [below](#a-synthetic-flock-beside-other-tools).

| Runs | Build | Method |
|---|---|---|
| A | [`4cc464c`](time-to-running/4cc464c.txt) | In turn with release 0.2.0 under one harness, by `--binary`, on a VM that ran nothing else, with the data on ext4. Each case has 8 to 32 cores to itself. In two of A's three runs of 0.2.0, the VM's host was busier than for any other |
| B | [`5b09b43`](time-to-running/5b09b43.txt) | The same. A row with both has six runs |
| C | `4cc464c` | Five cores of a busy VM, with the data in memory |
| D | `b105349` | Twelve cores of a VM at a load of about 100, with the data in memory |
| E | `6f85f42` | In turn with release 0.4.0 on seeds 7301 to 7303, on a VM that ran nothing else |

A local boot took about 0.1 s, 0.4 to 0.6 s for the 20 moves, and 0.3 s for the clones and for `large`. A to D are from before release 0.3.0 or of it. [The present code](#beside-release-040) takes about as long, and in its runs `many` was up to a second slower for both builds.

| Case | Set, runs | Target | Now | Met | 0.2.0 | Baseline |
|---|---|---|---|---|---|---|
| **Time to running** | | | | | | |
| Repeat move, 3% changed | `main` AB | local + 3 | 1.1 (1.2) | yes | 1.2 (1.6) | 4.2, 3.3 |
| Base at both sites | `main` AB | local + 3 | 3.4 (3.6) | no | 3.7 (5.9) | 5.6 |
| The same at 1 Gbit/s | `main` AB | local + 3 | 2.0 (2.4) | yes | 2.2 (2.3) | 3.4 |
| Base only at the destination | `main` AB | local + 3 | 3.3 (3.7) | no | 3.7 (4.4) | 8.6, 7.3 |
| Base missing | `main` A | local + 10 | 5.1 (5.2) | yes | 5.5 (7.0) | 8.4, 14.0, 10.2 |
| Never booted | `main` A | local + 10 | 7.1 (7.6) | yes | 7.1 (7.5) | 14.7, 11.0 |
| Storage node killed, over base missing | `main` A | + 2 | +0.1 (+0.3) | yes | 0.0 (0.0) | -0.4, +0.3 |
| Link node killed | `main` A | + 2 | +0.4 (+0.5) | yes | +0.4 (+0.7) | +0.6, +1.9 |
| Catalog leader killed | `main` A | + 2 | +0.1 (+0.1) | yes | +0.1 (+0.3) | +0.1, +1.3 |
| Collection running | `main` A | + 2 | +0.2 (+0.4) | yes | +0.5 (+1.5) | +0.1, +0.5 |
| 20 moves at once, the last flock | `many` B | local + 10 | 5.8 (5.9) | yes | 6.9 (7.3) | 10.9 |
| 1,000 clones beside a move, the last flock | `many` D | local + 10 | 5.7 (5.9) | yes | 6.1 (6.3) in B | 6.0 |
| Its chunks sent again | `many` D | 0 | 0 (0) | yes | 153 (168) in B | 0 |
| Its busiest storage node over the mean | `many` B | 2 | 1.08 (1.11) | yes | 1.09 (1.09) | 1.10 |
| Night: the median flock | `night` B | none | 12.1 (12.2) | | 12.4 (12.6) | not run |
| Night: the last flock | `night` B | none | 20.5 (23.4) | | 25.4 (26.3) | not run |
| Three 8 GB disks, base missing, 1 Gbit/s | `large` E | local + 10 | 9.9 (10.0) | yes | 14.6, once, on twelve cores | not run |
| **Misses, in round trips** | | | | | | |
| Beside bulk, base missing: median | `main` A | 1.2 | 1.22 (1.22) | no | 1.20 (1.35) | 1.29 |
| Their p99 | `main` A | 2.5 | 1.5 (1.8) | yes | 1.4 (1.8) | 2.8 |
| Their p99 beside 20 moves | `many` B | 2.5 | 4.4 (10.6) | no | 1.6 (13.8) | |
| Over five minutes: median | `long` C | 1.2 | 1.25 (1.25) | no | not run | not run |
| Their p99 | `long` C | 2.5 | 1.5 (1.5) | yes | not run | not run |
| While 20 VMs boot, base missing: median | `main` A | 1.2 | 1.30 (1.31) | no | 1.28 (1.81) | 1.7 |
| Their p99 | `main` A | 2.5 | 2.9 (2.9) | no | 2.9 (5.1) | 3.6 |
| At 1 Gbit/s, base at both sites: median | `main` AB | 1.2 | 1.18 (1.26) | yes | 1.36 (1.47) | |
| Their p99 | `main` AB | 2.5 | 3.6 (4.7) | no | 4.1 (5.2) | |
| **Link bytes over the minimum** | | | | | | |
| Repeat move | `main` AB | 1.0 | 0.77 (0.78) | yes | 0.78 (0.79) | 0.76, 0.77 |
| Base at both sites | `main` AB | 1.15 | 1.09 (1.11) | yes | 1.09 (1.11) | 1.16 |
| Base only at the destination | `main` AB | 1.15 | 1.13 (1.153) | in five of six | 1.13 (1.15) | 1.27, 1.28 |
| Base missing | `main` A | 1.15 | 1.09 (1.09) | yes | 1.09 (1.09) | 1.16, 1.17 |
| 20 moves together | `many` B | 1.15 | 1.07 (1.09) | yes | 1.07 (1.10) | 1.26 |
| 1,000 clones beside a move | `many` D | 1.15 | 1.11 (1.12) | yes | 1.11 (1.12) in B | 1.20 |
| Night | `night` B | 1.15 | 0.89 (0.90) | yes | 0.95 (0.95) | not run |
| **Link fill, from the request to the end** | | | | | | |
| Base missing | `main` A | 90% | 97% (96%) | yes | 97% (93%) | 74% |
| Base at both sites, 1 Gbit/s, a copy of 5 s | `main` AB | 90% | 61% (56%) | no | 64% (60%) | 28% |
| 20 moves together | `many` B | 90% | 92% (91%) | yes | 90% (90%) | 64% |
| Beside traffic that offers 50%: ours | `main` A | 45% | 48% (48%) | yes | 47% (46%) | 36% |
| That traffic's | `main` A | 50% | 50% (50%) | yes | 50% (50%) | 50% |
| A short move just after the link shrinks tenfold: ours | `main` A | 45% | 41% (41%) | no | 41% (40%) | 56%, 65% |
| That traffic's | `main` A | 50% | 50% (50%) | yes | 50% (50%) | 29%, 22% |
| **Downtime** | | | | | | |
| Repeat move | `main` AB | none | 0.6 (0.7) | | 0.8 (1.2) | |
| Base missing | `main` A | none | 2.9 (3.4) | | 3.5 (3.9) | |
| Night: the worst flock | `night` B | none | 1.8 (2.0) | | 2.3 (2.6) | not run |

- A **miss** is a read that took a round trip or more, fetching its map page included. Those beside bulk are
  random 4 KiB reads by four readers, from the end of the boot to the end of the copy. The baseline had one.
- **Link bytes** are every byte in both directions. The **minimum** is one zstd-3 stream of the distinct 4 KiB
  blocks that the destination lacks.
- **`long`** is four VMs of 2,560 MB, mostly their own data. It filled 99% of the link.
- **`large`** has boots of 1,700 reads, as a real guest does. Its link is about two thirds full.
- A **kill** takes one node in each site, while the boot set crosses.
- **20 moves** are 400 VMs of 32 MB over 200 Mbit/s. The **clones** are 50 of a flock of 128 MB disks, on ten
  nodes and ten hosts a site, launched as its copy begins. Both boot with 60 reads. The clones' own reads fill the link,
  so their misses take a median of 4 round trips.
- The **night** requests 200 flocks of 20 to 60 VMs at once, through a queue that lets 20 out at a time. Disks
  are 4 MB and boots 20 reads, so it tests the queue and the catalog more than the link. Nine in ten are
  repeat moves, and eight customers of three bases each are drawn with odds 1/n. Each guest saves a block every
  5 s until it is stopped, and every saved block is checked at the destination. All copies were done after 45 to 49 s.
  It needs about 22 cores, and [takes several times as long without them](night.md).

[Time to running](time-to-running.md), [Pacing](link-pacing.md) and [Overtaking](overtaking.md) say where each missed
target's time goes, and [Coding against a basis](link-coding.md#blocks-that-only-the-destination-holds)
which bytes remain.

### Beside release 0.4.0

Each median lies within the range of the release's runs, so none is a gain. The VM's host was busier during the release's runs.

| Median and worst of three, runs E | `6f85f42` | 0.4.0 |
|---|--:|--:|
| Running, base only at the destination | 3.1 (3.3) | 3.0 (3.3) |
| Base missing | 5.1 (5.2) | 4.8 (5.2) |
| 20 moves at once, the last flock | 6.1 (6.1) | 7.3 (7.3) |
| 1,000 clones beside a move, the last flock | 6.5 (7.2) | 6.9 (7.1) |
| Three 8 GB disks | as above | 10.7 (10.9) |
| Misses' p99 beside 20 moves, in round trips | 1.5 (9.7) | 2.5 (2.7) |

## Memory

The largest resident size that any node reached, in MB, including the import that set the benchmark up.
The first table is `flockshift bench --link 1gbit --nodes 4 --hosts 1`, one run each of `4cc464c` on seven cores. The host's
figure is taken before the final check of every byte, which fills its cache.

| Each of 20 disks | Storage and link node | On release 0.2.0 | Host, whose cache may reach 512 MiB |
|---|--:|--:|--:|
| `--data 64MB` | 278 | 287 | 146 |
| `--data 640MB` | 344 | 380 | 227 |
| `--data 64MB --squeeze 5` | 226 | | 142 |
| `--data 640MB --squeeze 5` | 320 | | 197 |
| `--data 6400MB --squeeze 5` | 424 | | 301 |

Memory [is bounded](../docs/internals/link.md), but a small flock does not reach the bounds, so the target of the same memory for ten times the data is missed.
[Memory](memory.md) has the breakdown.

| In the runs above | Storage and link node | On release 0.2.0 | Host |
|---|--:|--:|--:|
| Base missing | 207 (208) | 284 (290) | 177 (180) |
| 20 moves | 329 (342) | 586 (601) | 198 (200) |
| The night | 566 (569) | 803 (840) | 693 (695) |
| Three 8 GB disks | 570 (574) | 735, once | 339 (347) |

## A real disk, beside other tools

```sh
bench/peers.sh target/release/flockshift IMAGES TOOL
```

One Debian web server, 0.7 to 0.8 GB of data on a 4 GiB disk, crosses 100 Mbit/s. Then a real boot's 1,700
reads are replayed, which takes 0.2 to 0.8 s from a local file. Flockshift has recorded another night's boot.
The traces come from another build of the same image. Cells are seconds to running / MB on the link.

| Tool | Base missing | Base held | Repeat move |
|---|--:|--:|--:|
| Flockshift at `883b6a8`, median of three runs | **3.3 / 213** | **1.9 / 76** | **1.2 / 19** |
| Its worst run's seconds | 3.4 | 1.9 | 1.5 |
| Its seconds until the copy is complete | 19.3 | 7.3 | 2.4 |
| Flockshift at `02cf7bc`, soon after the baseline \* | 4.9 / 213 | 2.8 / 77 | 2.5 / 20 |
| Plain sparse copy, `nbdcopy` \* | 62 / 741 | 62 / 741 | 67 / 807 |
| `rsync -z` | 27 / 234 | 16 / 82 | 12 / 35 |
| borg, 64 KiB chunks and zstd-3 | 28 / 254 | 17 / 90 | 12 / 34 |
| restic 0.18.1 with its defaults, to `rclone serve restic` | 26 / 249 | 14 / 97 | 11 / 45 |
| casync | 49 / 256 | 60 / 90 | 43 / 33 |
| QEMU copy-on-read with `block-stream` \* | not run | not run | 204 / 808 |

Flockshift had ten cores for both sites, at a load of over 100. The peers ran once, on six cores at a load of 12 to 18, and on another build of the image.
Rows marked \* ran once under a heavy load, on an earlier build of the image. QEMU makes no use of what the destination holds.
Its stream ended after 2,140 s.

## A synthetic flock, beside other tools

```sh
SYNTH="--data 128MB --seed 1" bench/peers.sh target/release/flockshift SCRATCH TOOL
flockshift bench --data 128MB --seed 1 --nodes 3 --hosts 1 --case CASE
```

20 VMs of 128 MB cross 100 Mbit/s and boot at once. The peers get all the disks as one file, so that they can
share data between VMs. Cells are seconds to running / MB on the link, one run each. The base is held only at the destination.

| Tool | Base missing | Base held | Repeat move |
|---|--:|--:|--:|
| Flockshift at `7ed1806` | **4.6 / 281** | **2.9 / 175** | **1.8 / 23** |
| Its seconds until the copy is complete | 23 | 15 | 2.4 |
| Flockshift 0.1.0, with six nodes and two hosts \* | 7.5 / 299 | 5.2 / 193 | not run |
| Plain sparse copy, `nbdcopy` \* | 208 / 2,561 | not run | not run |
| `rsync -z` | 89 / 1,032 | 34 / 338 | 21 / 85 |
| borg, 64 KiB chunks and zstd-3 | 39 / 355 | 29 / 247 | 18 / 96 |
| restic | 80 / 828 | 76 / 725 | 25 / 117 |
| casync | 50 / 339 | 50 / 231 | 48 / 92 |
| QEMU copy-on-read with `block-stream`, complete after 2,099 s \* | 53 / 2,562 | not run | not run |

Flockshift had twelve cores at a load of 5 to 8, and the peers six at 11 to 49. Rows marked \* had five busy cores.

## Other commands

`bench/commands.sh BINARY VMS DATA` times whole commands from the shell, with `--disks-only`. Seconds, in one run of `7ed1806`
on twelve cores at a load of 8, with the data in memory.

| Command | 1 VM of 8 MB | 200 of 4 MB | 2 of 2 GB |
|---|--:|--:|--:|
| `verify` | 0.03 | 0.08 | 0.94 |
| `copy --dry-run` | 0.41 | 0.64 | 0.78 |
| `gc` | 0.04 | 0.05 | 0.12 |
| The slowest of `launch`, `snapshot`, `stop`, `restore`, `rm`, `prune`, `ls`, `show`, `job ls`, `status` | 0.04 | 0.09 | 0.03 |

## Elsewhere

| Figures | Page |
|---|---|
| Link bytes of six real VMs, and fill and misses from 5 Mbit/s to 1 Gbit/s | [The link](../docs/internals/link.md) |
| Import and export beside restic, borg and casync | [Importing](../docs/importing.md) |
| Moves of real QEMU guests, beside local boots and replays | [Real guests](real-guests-0.5.0.md) |
| Cuts, and real guests on a slow link | [Hosts](../docs/hosts.md) |
| Disk reads and writes | [Live disks](../docs/internals/disks.md) |
| Hundreds of nodes | [Scale](../docs/scale.md) |

## Not measured

- Packet loss. [Scale](../docs/scale.md) has the only runs on separate machines, over real TCP at 10 Gbit/s.
- Real guests with hardware virtualisation.
- Peers on more than one real VM.
- `long` and `large` on an idle machine.

## The link

Unless noted, these are single runs at 80 ms on one 32-core AMD EPYC machine that was busy with other work. The link is
emulated, with no loss and no TCP slow start. Each site has three storage nodes and two link nodes.

### Bytes

Six Debian VMs cloned from one base that the destination holds, with 5.5 GB of data. The second night
changes 395 MB. Every byte in both directions is counted, by `scripts/link-bytes.sh IMAGES RATE`.

| Copy | Target | At 10 Gbit/s | At 1 Gbit/s | At 100 Mbit/s |
|---|--:|--:|--:|--:|
| First night | 381 | 367.8 (368.0) | 367.5 (367.8) | 366.8 (367.4) |
| Second night | 41 | 38.6 (39.1) | 38.8 (39.0) | 38.5 (38.9) |

Cells are MB, the median of three runs of `8528f7d` with the worst in brackets. Both sites shared ten cores, with their data in memory.
In a much longer copy, a source that is short of CPU lowers its level to fill the link, which costs bytes.

### Filling the link, and reads beside it

`cargo run --release -p flockshift --example link_figures -- BINARY MBIT_PER_S` copies a synthetic flock
while four guests read it at random. Both rows ran at once on six shared cores, at commit `c95859d`. A miss is a
4 KiB read that took a round trip or more, with its map page already loaded.

| Link | Bulk alone | With guests faulting | Miss, median and p99, in round trips | Bulk beside traffic that offers 50% | That traffic gets |
|---|--:|--:|--:|--:|--:|
| 5 Mbit/s | 90% | 95% | 1.9, 3.8 | 47% | 50% |
| 20 Mbit/s | 99% | 99% | 1.3, 1.8 | 50% | 50% |

At 5 Mbit/s one chunk is a third of a round trip. [Performance](../docs/performance.md) has 100 Mbit/s, and
`crates/link/src/pace/credits_tests.rs` simulates up to 10 Gbit/s.

### Learning what is missing

`cargo run --release -p flockshift-link --example negotiation -- 80 1 50:SHARE` uses the full maps of 50 disks
of 60 GB whose chunks the destination holds, so every byte is a page or a request. Changes are 32 KiB each, at
random places. Both sites are in one process of `4cc464c` on seven cores, each with one storage node and two link
nodes of one thread. The time is nearly all CPU.

| Changed, of 3 TB | Pages sent | Link bytes | Of the changed bytes | Time |
|---|--:|--:|--:|--:|
| none | 0 | 0 | | 1 ms |
| 0.1% | 88,497 | 14.4 MB | 0.5% | 5.4 s |
| 3% | 703,485 | 184 MB | 0.2% | 41 s |
| all | 718,100 | 2.81 GB | 0.1% | 292 s |

In the last row the one storage node answers for all 92 million extents. They are drawn from a million
fingerprints, so the pages compress a little. Real ones would take 3.4 GB.

Round trips follow the map's depth, which is three levels here, and not the number of disks. With a round trip of
1 s, a few changed chunks in one disk took 3.1 s over warm connections and 5.1 s over new ones. A few in each of
50 disks took 5.1 s. The data adds one more. Larger changes stream, and are limited by pacing and processors.

## Disks, commands and the catalog

The manual gave these until release 0.6.0. They were taken on earlier builds.

`bench/disk-io.sh target/release/flockshift` runs fio against a 256 MiB disk on a local site of
three storage nodes, and against qemu-nbd serving the same image from the page cache. The two take
turns. Cells are medians of three runs, except that a first read runs once. The machine was a
32-core AMD EPYC VM under a load of about 6 from other work, with all nodes on one disk.

| Operations per second | Flockshift | qemu-nbd | Ratio |
|---|--:|--:|--:|
| First sequential read, 128 KiB, 1 in flight | 5,361 | 2,813 | 1.9 |
| First sequential read, 1 MiB, 8 in flight | 1,293 | 1,032 | 1.25 |
| Cached random read, 4 KiB, 1 in flight | 8,933 | 4,312 | 2.1 |
| Cached random read, 4 KiB, 16 in flight | 122,435 | 23,699 | 5.2 |
| Cached sequential read, 1 MiB, 8 in flight | 2,018 | 916 | 2.2 |
| Write and flush, 4 KiB | 592 | 1,006 | 0.59 |
| Random write, 4 KiB, 1 in flight | 2,465 | 3,778 | 0.65 |
| Random write, 4 KiB, 16 in flight | 19,095 | 26,214 | 0.73 |
| Sequential write and final flush, 1 MiB, 8 in flight | 276 | 632 | 0.44 |

Under a load of about 100, first reads fell to 0.60 times qemu-nbd's rate and random writes to 0.27.
Writes are slower because each goes to three other nodes before it is answered.

Under that heavier load, with the data folders in memory and one host serving 60 sparse disks of 100 GiB:

| | |
|---|--:|
| `launch --disks-only`, three runs | 126 to 148 ms |
| `stop --force` with 256 KiB unfolded on each disk, three runs | 160 to 178 ms |
| The host's resident memory for each idle disk | 0.2 MiB |

Under one guest that wrote 2 GiB without pause, a development build with a 512 MiB cache levelled
off at 930 MiB resident. Allow a host about 400 MiB beyond its cache for such a guest.

A flock of 60 VMs with 16 MB each, served with `--disks-only` on `dev up` (80 ms, 10 Gbit/s). Release build,
whole command from the shell, on 32 cores that had a load of about 90.

| Command | Time |
|---|---|
| `launch`, `snapshot`, `stop`, `restore` | 0.11 to 0.33 s |
| `move` of a flock that has been there before | 0.5 to 0.7 s, with `downtime_s` 0.13 to 0.19 |
| `copy` of a snapshot that the destination holds | 0.23 s |
| `verify`, 935 MB in three copies | 1.2 s |

Another link node takes a job over 0.2 to 0.4 s after its runner is killed, and 3.5 s after it is frozen, as
seen by polling `runner` in `job ls` on the cluster of the table above at a higher load.

`cargo run -p flockshift-catalog --example load` runs five voters and 500 nodes in one process over loopback. Each node
sends heartbeats and mirrors the members and its own records. The figures are from the development build on a 32-core AMD
EPYC VM that other work overloaded about six times, so read them as upper bounds on time.

| Measure | One run | Worst of three runs at once |
|---|---|---|
| Idle CPU, voters and all 500 nodes together | 0.15 cores | 0.14 cores |
| Read one record, median | 0.8 ms | 0.8 ms |
| Read and write one record, median | 7.4 ms | 9.3 ms |
| Read and write 300 records until 60 hosts' mirrors have them, median | 31 ms | 59 ms |
| 200 writers, transactions a second | 2,592 | 754 |
| Leader killed, until the next write | 0.11 to 0.28 s | 1.7 s |
