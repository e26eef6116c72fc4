# What carries the link: BBR for bulk, QUIC for misses

## The problem

Release 0.5.0 had never met packet loss. On separate machines at 1 Gbit/s and 80 ms it filled 85% of a clean link, 63% at 0.1% of loss and
26% at 1%, and it needed three sysctls even for that. CUBIC takes every loss for congestion, and a miss on a connection that has been idle
starts from a window of ten packets.

## What was tried

[`transport/`](transport) is a program apart from the product. It pulls 512 KiB pieces at a steady rate on four connections, and beside them makes misses of 32 KiB
and of 256 KiB. It ran between six pairs of three-core machines at 80 ms, sharing 1 Gbit/s, with packets of 1,500 bytes and no sysctls. Each pair asked for 90 Mbit/s
of bulk and about 47 of misses. These are single runs, and the machines' traffic went through tunnels on their own cores.

| Loss each way | None | 0.1% | 1% |
|---|--:|--:|--:|
| **Bulk, Mbit/s of 90** | | | |
| TCP, CUBIC | 89 | 34 to 52 | 6 to 8 \* |
| TCP, BBR | 89 | 89 | 88 |
| QUIC, CUBIC | | | 5 to 9 |
| QUIC, BBR | | | 88 |
| QUIC, tolerant | 89 | 89 | 88 |
| **A 32 KiB miss, median and p99, ms** | | | |
| TCP, CUBIC | 82, 264 | falls behind | falls behind |
| TCP, BBR | 82, 265 | 82, 260 | 122, 263 to 549 |
| QUIC, BBR | | | 82 to 91, 185 to 370 |
| QUIC, tolerant | 82, 87 | 81, 163 | 82, 174 to 224 |
| The same on two connections at once, p99 | | 86 | 166 |

\* From a run that asked for 150 Mbit/s.

"Tolerant" is [a controller of our own](transport/src/tolerant.rs). Its window starts large enough for any read, and it takes loss for congestion only beside a
queue, or when a tenth of a round is lost. At 1%, a miss of 256 KiB took a median of 169 ms with it, and 222 over TCP with BBR.

| Processor seconds for each GB, both ends | TCP | QUIC |
|---|--:|--:|
| Between those machines | 7 to 15 | 28 to 43 |
| On loopback, at 3 Gbit/s | 2.0 | 4.0 |

## The choice

- **Bulk and boot sets take TCP with BBR,** set on each socket. It is as fast as QUIC under loss, at a half to a quarter of the processor time.
  BBR hardly yields to other traffic. [The pacer](pacing-by-pairs.md) does that, by delay, before any packet is lost.
- **Misses, probes and control calls take QUIC,** one stream each, so a lost packet holds up one call and not all behind it. They are few bytes, so the cost does not matter.
- **QUIC only stands beside a TCP connection.** TCP learns at once that a process has ended, where QUIC waits for a timeout. It also carries the calls where a firewall drops UDP.
- **A miss is not sent on two paths.** That halves the p99 at 0.1% and gains little at 1%, but every missed chunk would cross twice, which P6 forbids.
  A second path is used only [once the first has fallen silent](hedged-misses.md).

## Wrong guesses

- The first runs asked for 150 Mbit/s a pair, and forgot the misses' own bytes. The link was overloaded, and every transport's misses took 200 to 700 ms.
- An earlier note in the manual said that BBR held a connection to 6 to 25 MB/s. These runs never asked that much of one, so they do not refute it. Bulk uses up to 16 connections a node.

At 1% of loss a piece takes two to four round trips. So a piece's time says nothing of the queue, and the pacer must not read it as one.
