# A link for real packets on one machine

## The problem

The emulator is a TCP proxy. It cannot lose a packet, and no other flow can share its queue the way that it would share a router's. So loss could be
measured only on rented machines, and nobody had seen the pacer beside a flow that fills the queue.

## The choice

Each site has a network namespace and a TUN device. [A short relay](../crates/lab/examples/packets.rs) reads packets, drops some at random, drops those that would wait
too long, and writes the rest when they are due. The queue is one number, the time at which the link is next free. [The script](../bench/packet-link.sh) builds the sites with
`site init` and `node join`, so it measures 0.5.0 as it is.

- **netem** was not available, and would have made the relay unnecessary.
- **A mode of `dev up`** would have put root and namespaces into the shipped binary, and could not have run an older release.
- **Pairs of veth devices with raw sockets** carry segments of 64 KiB unless offloads are turned off. A TUN device has none to begin with.

A plain CUBIC flow gets 96 to 97% of 1 Gbit/s through it, which is all that headers leave, with the machine's load near 90. It was not tried at 10 Gbit/s.

## First figures

A copy of 1,000 MB of random data at 1 Gbit/s and 80 ms, with an 80 ms queue and three link nodes a site. Each cell has the seconds to complete, and then the share of the link
that packets took in the middle half of that time. Each is one run, on 32 cores with a load between 30 and 220. The middle column is the pacer as [first built](pacing-by-pairs.md).

| Loss each way | 0.5.0, on BBR | 0.6.0 at e6c484b | A plain flow |
|---|--:|--:|--:|
| None | 10.6 s, 99%; 10.8 s, 98% | 11.2 s, 99%; 15.4 s, 63%; 21.7 s, 41% | |
| 0.1% | 12.8 s, 89%; 13.7 s, 86% | 11.6 s, 91%; 18.0 s, 49% | |
| 1% | 14.5 s, 84%; 15.5 s, 78% | 15.8 s, 74%; 14.8 s, 81% | |
| **Beside one CUBIC flow that began first** | | | |
| The copy's share, and the rival's | 0.3%, 96% | 0.6%, 96% | CUBIC 13%, 84%. BBR 74%, 22% |

- **Both releases starved beside a flow that keeps the queue full.** They moved 13 and 21 MB in 30 s. A pacer that backs off by delay reads the rival's queue as its own, and the queue never drains.
  Yielding was the aim, but such a copy never ends.
- **0.5.0 ran on BBR,** the machine's default, since its kernel refused CUBIC as a namespace's default. So these are not the figures of the setup that its manual advised, which filled a quarter of a link at 1% of loss
  on [separate machines](transport.md). They suggest that most of the gain under loss came from BBR, and not from the new pacer. Its second runs had the manual's two other sysctls, which changed nothing.
- **The slow clean runs are not explained.** The machine was busy with other work, and a later run at a like load did not repeat them. 0.5.0 was not slowed in its two runs, so the newer pacer may be the more sensitive to late wake-ups.

A copy this short spends about two seconds starting and committing, so its fill from end to end is at most about 75%.

[Sharing connections, and a floor that does not fade](shared-connections.md), came of these runs. [A later run](figures-0.8.0.md#real-packets-on-one-machine) has the figures since.
