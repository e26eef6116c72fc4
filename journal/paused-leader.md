# A paused leader

## The problem

A journal leaves a silent node after 0.25 s, but that takes a commit. If the node led the catalog, the write then waited for an
election: 1.4 to 1.7 s in all. A follower campaigns after the leader's lease and an election timeout, which add up to 1.3 to 1.6 s.

## Options

| Option | Result |
|---|---|
| A shorter election timeout | Not built. Every busy site would elect without cause, also while nobody waits |
| Changing segments without the catalog | Not built. Every recovery would need two answers, to save about 0.04 s |
| **The host tells the voters, which check for themselves** | Below |

A host pings the leader when it lags in a journal, or when a change of segments has taken 50 ms. If the ping takes 20 ms, the host tells the
other voters and looks for a successor. Each of them pings the leader too, and after 0.18 s does what it does for a dead one. That ends only its own lease,
so nothing happens unless most voters agree. A host that is itself cut off from the leader causes no election.

A voter counts its 0.18 s in six steps. A pause of its own process, or of a machine that all share, then uses up only one.

## Gain

The case `promise-write-waits-for-election-when-leader-is-paused`, three times, at a load of 200 on 32 cores: the slowest write of each run took 0.32, 0.31 and 0.36 s.

## Needless elections

A site of 30 storage nodes and 4 hosts had 100 disks written for 12 s, with no fault. The machine was so overloaded that hosts took sound nodes for frozen.

| Load on 32 cores | Times that a node missed a host's or a voter's ping | Of those, a voter gave up on the leader |
|--:|--:|--:|
| 89 | 0 | 0 |
| 194 | 0 | 0 |
| 224 | 85 | 2 |
| 323 | 6 | 0 |

An election takes two of those among three voters, and three among these five.

## Left open

Hosts also leave sound storage nodes that miss a ping, and each move adds to their load. On saturated machines that fed itself, in
[an evacuation](where-the-time-goes.md). It needs a brake, such as a budget of moves for each host.
