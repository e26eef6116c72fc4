# Figures of releases 0.6.0 and 0.8.0

These sections were in [the manual](../docs/performance.md) until 0.10.0. Each names its release. Links have a round trip of 80 ms, and "running" is the last VM's last boot read.

## Guests' disks, beside Ceph

```sh
bench/io-vs-ceph.py target/release/flockshift ceph --runs 3
```

Commit e2cdfec9 of 0.8.0 and Ceph 16.2.15 RBD took three turns each on an idle 32-core AMD EPYC VM. Each turn had a new cluster of three storage nodes on one ext4 disk, with three copies and encrypted traffic.
Blocks are 4 KiB unless stated, and fio's compress to half. Ceph syncs every write and Flockshift need not until a flush, so of the writes only the rows with a flush promise the same.
Rates are operations a second: the median, with the worst run in brackets. **The writes of 0.9.0 [are slower](cost-of-0.9.0.md).**

| Load | Flockshift | Ceph | Ratio | p99.9 in ms, Flockshift : Ceph |
|---|--:|--:|--:|--:|
| 16 disks: sequential write, 1 MiB, depth 8 each | 693 (689) | 597 (337) | 1.16 | 325.1 : 509.6 |
| 16 disks: random write, depth 4 each | 31,668 (31,233) | 8,392 (8,215) | 3.77 | 8.7 : 18.2 |
| 16 disks: write and flush | 5,715 (5,518) | 3,406 (3,278) | 1.68 | 14.3 : 8.5 |
| Write and flush | 1,171 (1,117) | 378 (340) | 3.10 | 6.8 : 5.6 |
| Random write, depth 1 | 2,288 (2,258) | 360 (354) | 6.35 | 3.5 : 4.5 |
| Random write, depth 16 | 11,505 (11,389) | 3,134 (2,981) | 3.67 | 8.8 : 10.4 |
| Random write, depth 64 | 19,097 (18,879) | 7,573 (6,997) | 2.52 | 11.9 : 21.1 |
| The same for 60 s, with collection | 15,880 (15,821) | 7,513 (7,231) | 2.11 | 26.4 : 30.3 |
| Random read after that, depth 16 | 19,694 (19,293) | 15,163 (14,157) | 1.30 | 5.4 : 3.4 |
| Sequential read after that, 1 MiB | 1,056 (1,041) | 476 (237) | 2.22 | 20.3 : 44.8 |
| 70% reads, Zipf 1.1, depth 16 | 24,404 (23,489) | 6,341 (5,944) | 3.85 | 5.7 : 13.6 |
| Sequential write, 1 MiB, depth 1 | 166 (164) | 140 (122) | 1.19 | 15.0 : 11.6 |
| Sequential write, 1 MiB, depth 8 | 500 (483) | 282 (244) | 1.78 | 40.6 : 86.5 |
| Random read, depth 16, nodes cold | 15,354 (14,501) | 15,737 (13,440) | 0.98 | 3.7 : 2.2 |
| Sequential read, 1 MiB, depth 8, nodes cold | 1,339 (1,288) | 1,235 (1,054) | 1.08 | 17.7 : 20.1 |
| Random read, depth 1 | 2,912 (2,576) | 2,141 (1,882) | 1.36 | 1.9 : 1.1 |
| Random read, depth 16 | 19,230 (18,713) | 16,055 (14,198) | 1.20 | 2.9 : 2.2 |
| QEMU: real files, MiB | 410 (404) | 441 (403) | 0.93 | |
| QEMU: scattered write, depth 64 | 14,742 (14,205) | 6,639 (5,809) | 2.22 | |
| QEMU: write and flush | 1,080 (1,065) | 397 (343) | 2.72 | |

Flockshift is at least twice as fast in 10 rows of 20, and slower in two. **Its slowest requests are far slower than Ceph's:** 0.9 to 1.6 s against 35 to 85 ms in the 60 s of writes,
and 122 to 178 ms against 10 when 16 disks write and flush. A sequential write at depth 8 costs 1.7 bytes on disk for each byte, against Ceph's 3.0.

## On separate machines

Release 0.6.0. Each site had four link nodes of 4 cores, twelve storage nodes of 1 and a host, sharing 1 Gbit/s over real TCP with no sysctls. Their traffic went through tunnels on their own cores, in packets of 9,000 bytes.
A flock is six VMs of 10 GB with their bases missing, which sends 5.0 GB. Each boots with 1,700 synthetic reads.

| Link | Running, s | Complete, s | Fill | Miss: median and p99, ms |
|---|--:|--:|--:|--:|
| Clean | 11.5 | 44 to 46 | 88 to 91% | 121, 286 |
| 1% loss each way, two runs | 15.2, 15.5 | 45, 47 | 90, 86% | 127, and 574 or 1,473 |

The longest read on the clean link took 0.41 s. It took 0.74 s with a link node of each site paused, and 0.82 s with a storage node paused.
With a recorded Debian boot the flock ran after 3.7 to 4.0 s, and after 2.3 to 3.1 with its bases held.

## Real packets on one machine

```sh
sudo bench/packet-link.sh target/release/flockshift 0 0.1 1 rival
```

Release 0.6.0. 1,000 MB of random data cross 1 Gbit/s in packets of 1,500 bytes. Starting and committing take about two seconds, so the last column is the link's use in the middle half of the copy. Each row is one run.

| Loss each way | Complete, s | Fill | In the middle |
|---|--:|--:|--:|
| None | 10.0 | 80% | 96% |
| 0.1% | 10.5 | 76% | 99% |
| 1% | 11.9 | 68% | 90% |

Beside one CUBIC flow that keeps the queue full, that flow had 94% and the copy 2%. Later releases [find the link's rate and keep an eighth](../docs/internals/link.md#pacing), which has been measured only in simulation.

## A fast link

```sh
TMPDIR=/dev/shm bench/copy-cost.sh target/release/flockshift RATE [IMAGES]
```

Release 0.6.0. Both sites share the same busy VM, with six nodes each, at raised priority. The real flock is [six Debian VMs](real-guests-0.6.0.md#the-images) with 5.5 GB of data, whose base the destination holds. Its second night changes 395 MB.
Cells are the range of three runs at 10 Gbit/s, and one run at 1 Gbit/s. Release 0.5.0 ran in turn, and is in brackets.

| Copy | Seconds | MB on the link | Processor seconds |
|---|--:|--:|--:|
| Twelve synthetic VMs, 11.6 GB missing, 10 Gbit/s | 5.7 (10.5 to 12.0) | 3,600 (3,450) | 107 (229 to 269) |
| The real flock's first night, 10 Gbit/s | 2.0 to 2.2 (3.7) | 389 (366) | 34 to 36 (55) |
| Its second night | 1.4 to 1.7 (1.8 to 2.1) | 40 (39) | 12 to 13 (12 to 13) |
| Its first night, 1 Gbit/s | 5.0 (5.0) | 360 (365) | 61 (60) |
| Its second night | 1.6 (2.0) | 38 (39) | 13 (13) |

The baseline, run once after those at 10 Gbit/s, took 14.2 s for the synthetic flock, and 4.4 and 1.5 s for the two nights, in which it sent 370 and 44 MB.

## A real disk, beside other tools

```sh
bench/peers.sh target/release/flockshift IMAGES TOOL
```

Release 0.6.0. One Debian web server, 0.7 to 0.8 GB of data on a 4 GiB disk, crosses 100 Mbit/s. Then a real boot's 1,700 reads are replayed, which takes 0.2 to 0.8 s from a local file. Flockshift has recorded another night's boot.
Cells are seconds to running / MB on the link.

| Tool | Base missing | Base held | Repeat move |
|---|--:|--:|--:|
| Flockshift, one run on a busy machine | **3.3 / 213** | **2.0 / 75** | **1.4 / 21** |
| Its seconds until the copy is complete | 18.2 | 7.9 | 2.3 |
| Plain sparse copy, `nbdcopy` | 62 / 741 | 62 / 741 | 67 / 807 |
| `rsync -z` | 27 / 234 | 16 / 82 | 12 / 35 |
| borg, 64 KiB chunks and zstd-3 | 28 / 254 | 17 / 90 | 12 / 34 |
| restic 0.18.1 with its defaults, to `rclone serve restic` | 26 / 249 | 14 / 97 | 11 / 45 |
| casync | 49 / 256 | 60 / 90 | 43 / 33 |
| QEMU copy-on-read with `block-stream` | not run | not run | 204 / 808 |

The other tools ran once, on another build of the same image, on six cores of a busy machine. QEMU makes no use of what the destination holds.
