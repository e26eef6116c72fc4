# Real guests that reboot, as measured before 0.6.0

These figures were in the manual. They are of earlier builds and were not taken again, since one set of runs takes over an hour of emulation.
The benchmarks still exist.

## Method

```sh
CASES="base-missing base-held repeat" GUEST_CORES=28-31 taskset -c 22-27 \
    bench/real-boots.sh target/release/flockshift IMAGES 100mbit
```

Four running guests, two of nginx and two of PostgreSQL, move over 100 Mbit/s at 80 ms. They hold 4 GB of data and boot a 30 MB kernel and initrd
directly. Their boots make 6,900 reads. A guest is **ready** when its service answers. [A later entry](real-guests-0.6.0.md#the-images) says what `IMAGES` holds.
After each move the link is cut, and every byte of each root disk at the destination is compared with the source's.

The machine is a 32-core AMD EPYC VM with 125 GiB and no KVM, so QEMU 7.2 emulates each guest's one processor. The guests have four cores, and both
sites share six, with three storage nodes and two hosts each and their data in memory. A replay gets all ten.

The machine's load average was 14 to 166. [The journal](kernels-first.md#the-manuals-runs) lists the builds that ran.

## Results

Cells are seconds, as the median of five runs with the worst in brackets. Each run boots and shuts down twice locally.

| | Local files | Repeat move | Base held | Base missing |
|---|--:|--:|--:|--:|
| **Real guests** | | | |  |
| From the request to the stop | | 0.2 (0.2) | 1.0 (1.0) | 3.8 (4.0) |
| From the stop to the launch, or a local shutdown | 7.0 (9.7) | 8.1 (11.0) | 8.1 (10.0) | 6.7 (11.9) |
| From the request until all are ready | 54 (83) | 62 (82) | 60 (81) | 61 (93) |
| Longest disk wait in a boot | 0.06 (0.10) | 0.11 (0.14) | 0.22 (0.30) | 0.29 (0.34) |
| **Added by the move** | | 0.3 (0.4) | 1.2 (1.3) | 4.1 (4.3) |
| MB on the link | | 35 (36) | 258 (258) | 398 (399) |
| **Replayed** | | | |  |
| From the request until all are ready | 0.2 (0.4) | 1.3 (1.8) | 2.5 (2.7) | 4.4 (4.5) |
| **Added by the move** | | 1.0 (1.6) | 2.3 (2.4) | 4.1 (4.3) |
| MB on the link | | 34 (34) | 256 (257) | 396 (396) |

- **Added** is the time until the stop plus the longest disk wait. It leaves out the hand-over, which takes about 0.25 s and cannot be told apart
  from the shutdown. For a replay it is the time until ready, less the local replay's.
- The **disk wait** is the time that a guest's kernel counts as idle for I/O. A read that overlaps the guest's other work is not in it.

## What this shows

- Emulation's noise is larger than what a move adds, so the times of shutdowns and boots cannot rank the cases. The rows for the stop and the disk wait can.
- A real move adds no more than its replay does. A repeat move and one with its base held add less, because what they lack crosses while the guests
  shut down and their kernels start.
- With the base missing, the replay and the real move agree because two differences cancel. A replay sends no kernel,
  but it also has no shutdown during which its boot set could cross.
  [The kernel goes first](kernels-first.md), and takes about 3 s of the link.

## Not measured

Guests with hardware virtualisation. They shut down and boot sooner, so they hide less of the link's time, and a move probably adds
about what a replay shows, plus a missing kernel's time. Here each copy was complete before the guests were ready.
The next section has guests that are ready first, over a slower link.

## A slow link, and PostgreSQL

Other work kept the load average between 70 and 200.

```sh
bench/real-move.sh target/release/flockshift IMAGES
```

Six guests with 5.5 GB of data move to an empty site over 6 Mbit/s and 80 ms. This is one run, with emulated guests on a busy machine.

| | |
|---|--:|
| From the request to the launch at west | 160 s, and 105 MB on the link |
| Downtime, from shut-down to launch | 7 s |
| Ready after the launch: web, database, Tomcat | 26 s, 32 s, 83 s |
| The same in their first boot at east | 37 s, 42 s, 91 s |
| Link bytes in all, with the link made faster once all were ready | 510 MB, with no chunk sent twice |

West then exported the same bytes as east had, with every node of east killed.

```sh
bench/postgres-move.sh target/release/flockshift IMAGES
```

One PostgreSQL guest moves four times under pgbench at 1 Gbit/s, here with a development build. Each time,
every confirmed transaction was there and e2fsck was clean. Downtime runs to the launch, not to the end of the boot.

| Move | Transactions so far | Downtime | Link bytes |
|---|--:|--:|--:|
| To west, cleanly | 2,068 | 22.3 s | 292 MB |
| Back, `--force` | 4,088 | 4.2 s | 3.5 MB |
| To west, `--force` | 6,102 | 1.1 s | 3.9 MB |
| Back, cleanly | 8,153 | 23.8 s | 4.2 MB |

## Cuts

From the same page of the manual: `cut::timing`, with 60 VMs on 6 hosts.

These are one run of the development build, at a load average of 5 to 20.

| | 1 GiB disks | 100 GiB disks |
|---|--:|--:|
| Pauses of a host's writes, of 600: within 1 ms, within 2 ms | 597, 600 | 592, 600 |
| The `snapshot` command: median, p99 | 111 ms, 173 ms | 126 ms, 194 ms |
| Slowest write of any VM during it: median, p99 | 19 ms, 33 ms | 20 ms, 35 ms |
| The same in the 300 ms before it | 3 ms, 8 ms | 3 ms, 10 ms |
| `launch --disks-only` | 72 ms | 83 ms |
| An agent's memory for each idle disk | 0.40 MiB | 0.35 MiB |

At a load of 70 to 200, the p99 of the command reached 2.2 s, and that of the slowest write 469 ms.
