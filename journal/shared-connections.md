# Pieces share their connections

## The problem

On separate machines a 90 MB boot set took 5 s of a 1 Gbit/s link, while bulk passed it. A boot piece was 1.1 s on its way, of which the source's steps were 0.1. Each lane had a TCP connection of its own,
and a boot set's were cold. The emulator has no slow start, so no test on one machine had shown it. There, a lane also waited for its handshake.

## What was tried

A request now names its stream and its turn, so it can take any connection. These are six VMs replaying a Debian boot, with their base missing, on 34 machines with packets of 9,000 bytes. Every run is listed.

| Boot pieces take | Running, s | A boot piece, ms | Longest read, ms | Twenty moves on one machine, median of ten |
|---|--:|--:|--:|--:|
| A connection for each lane | 4.8, and 6.6 with packets of 60 kB | 443 | 660 | 7.1 s |
| QUIC, from a window of 2 MiB | 4.2, 5.7 | 511, 552 | 1,012, 695 | 7.1 s, and 138 chunks sent twice |
| QUIC, from 8 MiB | 4.1, 3.7 | 306 | 222, 273 | 6.3 s |
| **The least loaded of the TCP connections that bulk uses** | 3.7, 3.8, 4.0 | 309, 454 | 466, 460, 579 | 6.5 s |

I expected QUIC to win, since it has no slow start, and its first form lost. The library spreads a window over a round trip, so 2 MiB meant 30 MB/s however idle the link was. The same limit had been slowing misses.
With 8 MiB it is as good as TCP, with a shorter tail. TCP was chosen because it takes [a half to a quarter of the processor time](transport.md), which a storm's gigabytes of boot sets would feel. QUIC for boot sets is the switch `tcpboot` of
[the patch](one-scheduler/switches.patch).

A piece never waits for a handshake: until a connection is open it takes QUIC. A chunk that overtakes its piece now goes by QUIC too, and no longer behind bulk in that piece's socket.

The price is that a stream no longer ends with its connection. The destination gives a stream up when a call on it fails or the source's clock changes, and the source gives up on a missing turn after 20 s.

## Beside a flow that fills the queue

[The packet link](packet-link.md) showed the pacer starving behind one CUBIC flow. Its floor was an eighth of the link's peak, and the peak faded while it backed off.
The peak now fades only while the link shows that it carries less. A long queue is judged every three loops: if what was asked for does not come, the link has shrunk, and otherwise the queue is somebody else's.

In the simulation a move then keeps 10 to 17% behind such a queue for as long as it lasts. A site that has never seen its link free knows no peak, and keeps 24 Mbit/s: 2.2% on the packet link, where it had 0.6%.
A mode that competes like a TCP flow was not built. It needs the transport's losses, and would take half of the link from a lone rival.

The first version counted only time in which the gate held pieces back. When a link shrank from 1 Gbit/s to 4 Mbit/s the gate held nothing, and the queue stood for minutes.

A stall of three probes on a busy machine used to end the start at a hundredth of the link. A queue that goes within a round trip cannot have answered to us, so the start now resumes.
