# One cut across hosts

## The problem

If write A finished before write B began, on any two disks, no snapshot may hold B without A. Guests
should pause for under 50 ms, and a host that dies or stalls must not leave the others paused.

## The design

Every host holds its writes, and only when all have is any released. Three things were added to that outline.

- **A round that pauses nobody comes first.** It opens the connections and finds dead hosts. Without it
  the TLS handshakes, or the timeout for a dead host, would fall inside the pause.
- **A hold is named by a ticket that the host chooses,** not by the cut. With the cut's name, a host that
  gave up or restarted and then saw the request again would hold at a later position, and answer the release
  as if it had held throughout. The RPC layer never repeats a call today, but the ticket costs nothing.
- **A hold ends when the coordinator's connection closes,** so a killed coordinator costs no timeout.

Cutting by a clock, or by numbering every write across hosts, would need no pause. Neither was built: the
first rests safety on clocks, and the second cannot see an order that guests arrange over their own network.

## How it was checked

| Check | Size | Does it catch a broken guard? |
|---|---|---|
| stateright, on the shipped machines | 726,346 states for 2 hosts and 3 faults; 509,432 for 3 hosts and 2 | Yes: a host that gives up silently, and tickets reused after a restart |
| turmoil, on the shipped driver and RPC | 20 seeds: 765 cuts committed, 25 voided | Not tried |
| Counters round 60 VMs, through the binary | 300 snapshots, twice | Sometimes, see below |

I assumed that the counter test would fail at once against a build that notes positions and holds nothing
(`cut/hold-nothing.patch`). With three counters and 12 snapshots it passed. The requests to hold reach six
local hosts closer together than one write takes, so a tear is rare. With twelve counters and 30 snapshots
it caught that build in one run of two. So a short run is weak evidence, and the model is what guards the protocol.

The first long run did find a bug elsewhere. A storage node that had been killed stayed down for three minutes
after its restart. Restarting one node in a loop under writes hung it again at the 58th try, with every thread
blocked: one path of catch-up took a mutex and then a watch channel's lock, and another took them in the other order.

## What a guest feels

The hold itself is short, and does no work that depends on a disk's size (docs/hosts.md has the figures). But the slowest write
during a snapshot takes several times as long as the longest hold. The likely cause is that all 60 disks fold at the
release, on cores that the writes need too. That was measured only on an overloaded machine, and not traced further.
