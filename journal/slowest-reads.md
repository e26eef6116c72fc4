# The slowest reads of an arriving disk, and two stalls

## The problem

On a full link of 8 Mbit/s, single reads of an arriving disk waited up to 18 s while the others took 0.3. The report blamed a paused or killed node.
`bench/slow-reads.py` has six guests read 4 KiB at random through real TCP and QUIC and a queue of 100 ms. **It showed 15 s with no fault at all.**

`ss` showed why. A piece's TCP connection had 400 kB unsent, and got 35 kB/s. A guest whose chunk was in that piece waited for it.

1. **The pacer's estimate was wild on a slow link.** It divided what came in 50 ms by the node's part of the link. One chunk, at a node with a part of 0.6%, read as 33 MB/s on a link of 1.
   That became the peak, an eighth of the peak is the floor, and the node asked for pieces to suit.
2. **Guests' QUIC replies keep the queue full, and BBR starves behind them.** Its window follows the round trip without a queue.
3. **Handshakes starve too.** When its partner died, a node's reads took TCP to the next one until QUIC was up, which took seconds, or failed and waited 20 s.

## What was tried

The worst read of each of eight runs of 30 s, in seconds. Seven had a node paused or killed. The machine's load was 6 to 70.

| Build | Worst reads | Median read |
|---|---|--:|
| Before | 6.5, 7.3, 7.6, 8.8, 10.2, 11.6, 14.9, 15.5 | 0.27 |
| The rate is judged over at least 256 KiB of a node's own bytes | 1.6, 3.0, 3.5, 4.0, 5.8, 6.1, 7.0, 7.1 | 0.31 |
| And pieces take QUIC while that node's guests take a quarter of its rate | 1.3, 1.4, 1.4, 1.6, 1.7, 5.2, 8.9, 11.9 | 0.37 |
| The same by the whole site's guests. A guest waits only 1.8 s for a piece on TCP | 1.3, 1.6, 1.7, 2.0, 2.2, 3.8, 5.4, 6.5 | 0.36 |

Most of what was left came when a link node of the source went away. Eight runs of only that:

| Build | Worst reads |
|---|---|
| As above | 3.0, 5.2, 5.5, 6.9, 7.0, 7.7, 7.8, 9.0 |
| The next node's connections are kept open while the link is crowded | 1.3, 1.5, 1.7, 1.9, 2.0, 2.3, 2.3, 7.6 |

The last was a QUIC handshake that timed out. It now sends a lost packet again after 0.24 s, and not after 1 s.

**The cost** is a tenth of a second on the median read. Bulk and boot sets now get the share that the pacer gives them, where TCP used to starve them.
A chunk that is in a trickling piece on TCP is sent again, which happened to about one chunk in 1,500. It was never a confirmed one.

Sending all pieces over QUIC on any slow link was not built. Its packets cost more processor time, and nothing starves TCP while no guest reads.

## A port forwarder passed for a queue

A forwarder without `TCP_NODELAY` holds a short message until its last is acknowledged. The kernel delayed that acknowledgement until the next probe, 20 ms later, and so on for every probe.
The pacer saw a queue of 20 ms, and slowed until its target was as long, at 2 Mbit/s.

Taking any lasting queue for others' traffic was not built: on a link that really is slow, the queue stands at its target by design.
Link connections now acknowledge whatever they read at once. Before, the 12th and the 14th first copy of two series took over 30 s. After, all of 80 took 0.4 s, against a usual 0.6 before.

## A firewall forgot the connections

A connection that owes a reply may rightly be silent, since its piece can wait at the gate, so it was given 30 s. It is now pinged after 1 s.
It is closed when the peer has answered four probes beside it with no queue, and so are the others that have been as silent. The copy of 4 s takes 9 s, against 35.
