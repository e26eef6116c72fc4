# How far to read around a fault

## The problem

A boot is a chain of reads, each waiting on the last. With no profile, each that misses costs 80 ms:
95 s for one Debian web server. Fetching a fault's neighbours saves later faults, but they queue
for the link, and a guest then waits behind its own guesses.

## Method

`journal/disk-studies` (`around`) replays reads recorded from real boots, against the real images'
chunks and their compressed sizes, over a **simulated** link of 80 ms. Nothing else uses the link,
pages are free and the guest takes no time of its own. A cell is seconds stalled / MB sent. Windows
are KiB before and after the fault.

| Case | Mbit/s | none | 0, 128 | 64, 512 | 256, 512 | 512, 1024 | 512, 2048 | 2048, 8192 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| web, nothing held | 1000 | 95 / 38 | 56 / 46 | 31 / 67 | 24 / 74 | 17 / 97 | 13 / 118 | **6** / 196 |
| | 20 | 110 | 66 | 38 | **35** | 39 | 47 | 59 |
| database, nothing held | 1000 | 81 / 30 | 48 / 36 | 27 / 52 | 22 / 58 | 15 / 79 | 12 / 97 | **6** / 171 |
| | 20 | 93 | 55 | 33 | **29** | 33 | 40 | 52 |
| Java, base held | 1000 | 85 / 34 | 47 / 38 | 22 / 47 | 17 / 49 | 11 / 57 | 9 / 64 | **4** / 95 |
| | 20 | 98 | 55 | 28 | 25 | **24** | 26 | 34 |
| web, a sibling's profile by offset | 1000 | 27 / 10 | 16 / 12 | 9 / 17 | 7 / 19 | 5 / 25 | 4 / 30 | **2** / 57 |
| | 20 | 31 | 19 | 11 | **9.6** | 10 | 12 | 17 |
| web, last night's profile, base held | 1000 | 2.3 / 0 | 1.5 / 1 | 1.2 / 2 | 1.1 / 2 | 1.0 / 4 | 1.0 / 6 | **0.8** / 27 |
| | 20 | 2.4 | 1.6 | 1.3 | 1.1 | **1.0** | 1.1 | 1.8 |

## What it showed

- The first guess was 64 KiB back and 512 KiB on, since guests read forwards. Reading 256 KiB back
  instead saved another fifth of the stall on a fast link.
- No one window is right. With link to spare the widest wins by four times. At 20 Mbit/s, which is
  also each VM's share when 500 boot over 10 Gbit/s, it loses by 70%.
- A profile matters far more than any window, and with one the window hardly matters.

## Chosen

Both, at different priorities. Up to 256 KiB after a fault go ahead of boot sets. Behind those, the boot
class reaches as far as the link carries in 20 ms, up to 2 MiB on and 512 KiB back. The widest window is bulk,
nearest first. Those bytes had to cross anyway, so only their order changes. The three together were not
simulated, nor timed on a real boot with no profile. Release 0.1.0 had the host fetch 256 KiB back and 512 KiB on in the boot class, which
[filled a slow link](time-to-running.md) when 20 VMs booted.

With that release, on a local cluster with the emulated link at 20 Mbit/s, the web server's reads took 46 s after a
move with no profile and nothing held, and 77 MB crossed. That is one run on a busy machine, with
pages and bulk sharing the link. The simulation says 35 s for the host's window and 110 s for none.

On large disks the wide windows were mostly wasted, so they are now [kept for guests whose profile is no guide](large-misses.md#the-rest-of-a-file).

## How much goes ahead of boot sets

Once link nodes made the guesses, every miss got its 256 KiB at once, and a flock that had never booted ran later than on
release 0.2.0: 9.7 against 8.6 s, and 10.2 against 7.4 s in one run alone. Its timeline showed a full link, with 64 MB in the boot class
before it ran where there had been 50. Guesses were displacing the borrowed profiles that the other 19 guests were waiting for.

`read-around/switches.patch` applies to `e29cf53`. These are seconds to running for 20 VMs at 100 Mbit/s, with each cluster on four cores
of a busy machine. Each figure is one run, on a seed of its own.

| KiB ahead of boot sets | KiB in all, for a guest that only strays | Never booted, 128 MB disks | Base held, 256 MB disks |
|--:|--:|--:|--:|
| 256 | 256 | 8.2, 8.1 | 3.6, 3.6, 3.7 |
| 128 | 128 | 8.1, 6.6 | 3.5, 3.5, 3.9 |
| **64** | **256** | 6.9, 7.1 | 3.3, 3.5, 3.9 |
| 64 | 64 | 7.1, 6.5 | 3.3, 3.6, 3.7 |
| 0 | 256 | 7.4, 6.6 | 3.3, 3.2, 4.3 |
| 64, and guests stop 3 s before the boot set ends | 256 | | 3.3, 3.4, 3.4 |
| Release 0.2.0 | | 7.6, 8.0 | |

- The part that leads is now what the link carries in 5 ms, from 64 to 256 KiB. So nothing changes from about 400 Mbit/s.
- I hoped that this would also bring a held base within 3 s of a local boot. No setting did, since that case is bound by
  [the boot set's own bytes](time-to-running.md#where-the-time-went).
- Stopping sooner was steadier, and cost 0.3 to 0.5 s more downtime in each run. It was not kept.
