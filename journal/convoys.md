# Convoys, and cheaper scattered changes

## The problem

A changed disk cost [36 calls to storage nodes](fresh-copies.md), however little had changed, and [at a quarter of the target's size](where-the-time-goes.md) such calls filled the storage machines.
The other aim was to send scattered changes at 0.45 times the processor time of 0.9.0. **Convoys settle the first. The second is missed by far.**

All runs are of developers' builds on a shared 32-core machine at a load of 70 to 270, so trust the counts more than the times.

## Convoys

| Design | Verdict |
|---|---|
| Keep each disk's walk, and let all callers share rounds on a beat | A disk keeps its tasks, its three pieces and its 13 rounds, each a beat longer. Not built |
| The source sends all changed pages at once, as for a hand-over | One round trip fewer, but with no claims and no cap, so a second set of rules. Not built |
| **A link node walks up to 256 disks in step, and fetches each level as any other chunks** | Chosen |

A piece had one disk. A convoy's names each chunk by its fingerprint and its place, and each disk's basis once, so bases still work. Both ends read all those maps a level at a time.
A first task brings only the top pages, so that a disk with much to send begins its own walk after one round trip.

`cargo run --example convoy -- NODES 2000` gives each of 2,000 disks a new block and an edited one, 80 ms away. The two ways ran in turn, three times, in a build from before the last two changes below.

| For each disk | Storage nodes | Calls to them | Pieces | Processor, ms | Link bytes | The whole transfer, s |
|---|--:|--:|--:|--:|--:|--:|
| One by one | 5 | 43, 30, 34 | 3.1 | 22, 11, 11 | 4,900 to 5,100 | 60, 15, 8.2 |
| **In convoys** | 5 | 1.4, 2.8, 2.1 | 0.06 to 0.23 | 1.3, 1.7, 1.2 | 4,500 to 4,600 | 1.6, 1.5, 1.3 |
| One by one | 30 | 32, 35, 38 | 3.1 | 13, 15, 16 | 4,900 to 5,000 | 12, 20, 22 |
| **In convoys** | 30 | 16, 5.6, 9.9 | 0.23 to 1.05 | 8.8, 2.4, 3.5 | 4,600 to 4,800 | **40**, 2.2, 6.2 |

The calls follow the pieces, and those follow the pacer's rate. The runs of 40 and 60 s probably had a pacer that took a starved machine's delays for a queue. I did not trace that.
Nothing ran on more than 30 nodes, where a round of 256 disks shares less.

## Scattered changes

`bench/repeat-cost.py --booted 0 --vms 12` on 30 nodes, one run each. The first is a release build, and the second is not. [These switches](convoys/switches.patch) leave each change out, once [long pieces](convoys/long-pieces.patch) are back.

| | 0.9.0 | All on |
|---|--:|--:|
| Processor seconds a GB | 123 | 130 |
| Of those, the source's link nodes | 51 | 34 |
| Seconds to send | 3.7 | 13.2 |
| Pieces | 502 | 1,003 |
| Link bytes a byte | 0.350 | 0.359 |
| Bytes served by storage nodes, a byte | 6.7 | 3.4 |
| Look-ups of chunks | 399,000 | 275,000 |
| Claims, for 71,000 chunks | 115,000 | 119,000 |

That build had long pieces, which lost. Three clusters of 8 disks then ran side by side with one build, once:

| | Seconds a GB | The source's link nodes | Seconds to send | Link bytes | Chunks read at the source |
|---|--:|--:|--:|--:|--:|
| Every change off | 156 | 59 | 5.1 | 0.349 | 114,000 |
| All on | 128 | 37 | 5.6 | 0.354 | 91,000 |
| **All but long pieces** | **118** | 35 | 4.0 | 0.358 | 78,000 |

So the gain is a quarter, for 3% more bytes.

| Change | Its own gain |
|---|---|
| Storage nodes cut a basis's bytes out of its chunk | It halves the bytes served. Unpacking moves to the storage nodes, and the whole chunk is no longer hashed |
| A sample is looked up, and the claims find the rest. The basis's patches vouch for their chunks | The two take a third off the look-ups. Skipping them all would treble the questions of a sweep that follows a boot set |
| Level 1, a wide budget and no search for blocks, while the link has room | Not shown by itself |
| Pieces of 60 ms, while the link has room | A loss of 8%, since more was read and discarded. Dropped |

**What failed.** I first counted scattered bytes six times towards [the patience for a lower level](effort.md). Level 9 still took a sixth of the source's time. Probably the pieces that wait at the gate while the rate first climbs make the link seem full.

## What is left

1. **The source discards about two fifths of what it reads,** with the claims and bases that go with it. The share was the same at a load of 10 and of 118, so I was wrong to blame the coder's time limit.
   It is probably the budget of 1.5 times the expected bytes, on data whose regions compress unevenly. The budget is now wider only on a link with room. Count the cuts by cause, and try it for all scattered pieces.
2. **Level 1 depends on the pacer,** which may see no room on a starved machine. It needs runs on an idle one, and at 100 nodes.
3. Shared rounds on a beat, and a class for copies that no guest waits for, were not built. The benchmark's last round is a move, which would not use them.
