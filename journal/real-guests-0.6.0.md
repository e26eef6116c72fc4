# Real guests in 0.6.0

This was a page of the manual until 0.10.0. It moves real Debian guests under QEMU, and times
the outage from a client. **Its figures are of release 0.6.0.** [The last section](#the-images) says what `IMAGES` holds.

```sh
sudo bench/client-move.sh target/release/flockshift IMAGES 1gbit live live live ordinary ordinary
```

A PostgreSQL guest and a guest that uses it move at 80 ms and 1 Gbit/s, between two joined bridges. A second client runs outside.
Each client commits a numbered row every 10 ms on one connection, and connects again only if it must.

| | Live, three moves | Ordinary, two moves |
|---|--:|--:|
| `downtime_s` | 0.22 to 0.23 s | 10 and 16 s |
| Longest wait between two commits, outside | 0.41 to 0.68 s | 67 and 76 s |
| The same between the guests, by the guest's clock | 0.19 to 0.30 s | The client reboots |
| Connections broken | None | All |
| Confirmed commits lost | None | None |

A packet that is sent during the pause waits for TCP's next retry, so a client waits longer than the guests do. In an ordinary
move, `downtime_s` ends at the launch, and the client also waits for the boot.

This was a development build on a 32-core AMD EPYC VM with no KVM, at a load average of about 100. Emulation makes a shutdown and
a boot several times longer than real hardware would. The guests' own network had no delay.

## Beside QEMU's own migration

```sh
bench/live-move.sh target/release/flockshift IMAGES flockshift 10gbit 1gbit
bench/live-move.sh target/release/flockshift IMAGES qemu 10gbit 1gbit
```

Emulated Debian guests of 1 GiB ([IMAGES](#the-images)) serve pgbench and web requests on two hosts, and move at 80 ms. QEMU 7.2's own migration
uses a block mirror and then multifd with zstd, over the same link. All ran on one 32-core VM, with priority over other work that kept its load between 60 and 200.
QEMU's moves to an empty site had no such priority, and Flockshift's at 10 Gbit/s is of an earlier build.

| From the request until all run there | Flockshift | QEMU | Runs |
|---|--:|--:|--:|
| Six guests, disks held, 1 Gbit/s | 2.8 to 2.9 s | 6.2 to 6.7 s | 3 |
| The same at 10 Gbit/s | 2.5 to 3.5 s, median 2.7 | 2.7 to 3.6 s, median 3.2 | 7 and 3 |
| Four with large heaps, disks held, 1 Gbit/s | 5.9 s | 9.8 to 9.9 s | 2 |
| The same at 10 Gbit/s | 4.8 s | 4.2 to 6.0 s | 2 |
| Four, to an empty site with `--when complete`, 1 Gbit/s | 9.9 to 12.2 s | 42.8 s | 2 and 1 |
| The same at 10 Gbit/s | 7.3 s | 35.4 s | 1 |

With the disks held, their last changes arrive 0.7 to 1.0 s after the guests run. QEMU has them before. The guests with large heaps have read their files and
hold 256 MB each that no other has (`VMS="web1 web2 db1 db2" CACHE=1 HEAP_MB=256`).

| With the disks held | Flockshift | QEMU |
|---|--:|--:|
| Six guests, from the first one's last console line to the last one's first | median 0.30 s, worst 0.38 s | 0.8 to 3.8 s |
| The same with large heaps | 0.29 to 0.36 s | 1.4 to 5.1 s |
| Bytes on the link, six guests | 129 to 140 MB | 604 to 723 MB |
| The same with large heaps | 442 to 474 MB | 1,080 to 1,282 MB |
| pgbench in the 10 s after, against the 10 s before | 74 to 126%, median 91% | 91 to 109% |

With `--when complete` the guests were silent for 0.7 to 1.2 s.

| `bench/live-crowd.sh`, idle guests of 128 MiB on five hosts, three moves | `pause_ms` | Until all run |
|---|--:|--:|
| One flock of 50 | 239 to 254 | 3.2 to 4.6 s |
| Ten flocks of five, at once | 204 to 319 | 3.7 to 5.4 s |
| Ten flocks of four on one-core hosts, beside bulk on a link of 1 Gbit/s (`CROWDED=1 BULK_MB=3000`) | 241 to 812 | 18 to 19 s |

A guest that outran the link (`bench/live-outrun.sh`) did about 60% of its usual work while it was slowed, and a quarter in its worst three seconds.

Nothing has been measured under KVM, where guests write faster.

## Other benchmarks

| Script in `bench/` | What it does |
|---|---|
| `live-move.sh` | Times [live moves](#beside-qemus-own-migration) beside QEMU's own |
| `real-boots.sh` | Times an ordinary move beside local boots and replayed ones |
| `real-move.sh` | Moves six guests over a slow link, and compares every byte |
| `postgres-move.sh` | Moves PostgreSQL cleanly and by force, and checks its transactions and file system |

The journal has [earlier releases' figures](real-guests-0.5.0.md) for the last three.

## The images

`IMAGES` is a folder with `vmlinuz`, `initrd.img`, and the raw Debian 12 disks `web1.n1.raw`, `web2…`,
`app1…`, `app2…`, `db1…` and `db2…`: two each of nginx, Tomcat, and PostgreSQL with pgbench's tables. Each
must print `FLOCK-READY` on its serial console once its service answers, and then run `job.sh` from its
second disk. `bench/images.sh` builds them. `scripts/tiny-guest.sh` builds a much smaller guest, which the tests use.
