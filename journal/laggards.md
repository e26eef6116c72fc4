# Nodes that lag

## The problem

[An evacuation at a quarter of the target's size](where-the-time-goes.md#the-evacuation-did-not-finish) saturated the destination's storage machines, and never finished.
Each journal pinged a node that lagged by 50 ms, and left it after 200 ms more. Leaving costs three creates, three syncs, three probes, a commit, a fold and three deletes, and the next
nodes were as slow. One machine's hosts made 12,000 such moves a minute.

The rule was right for the case that it was made for, one paused node in a quiet site. It asked whether a node is slow. The question is whether another would be quicker.

## Options

Only the last was built. The others lost on paper.

| Option | Verdict |
|---|---|
| A longer timeout | Every paused node would cost that, and some load would still exceed it |
| Ping a few other nodes beside the suspect | A starved node stalls on and off, so a witness is prompt about half the time. It takes a history |
| Give up at most a fifth of the nodes at once | A lost rack is a fifth or a third. And 15 nodes for 3 s each are still 30 moves a second for a host |
| A bucket of moves for each host | It runs dry just when a rack is lost, which rightly moves most journals at once |
| Learn from the times of all calls | Slow syncs would then slow the leaving of a paused node |
| **Learn from the delays that ended** | Below |

## The rule

A host has one inquiry for each silent node, which all its journals share. Any byte on the node's connections for journals and for pings ends it. Those for chunks are not looked at. It goes on after the verdict, for up to 3 s, to learn whether the node came back.

The host remembers for 20 s the silences that ended, and apart from them the lags of nodes that were not silent. It waits for a node twice as long as is *usual* elsewhere, and never less than before.

| Detail | Why |
|---|---|
| Usual is the third longest delay, or the one that ranks at a tenth of the nodes | Three bad disks among 300 must not make a host patient |
| A node's own rack is left out, and any other node counts twice at most | One slow node or rack is still left |
| A silence that does not end teaches nothing | A lost rack is left in 0.25 s |
| A needless verdict is itself a delay of at least the limit | This bounds the moves: the limit doubles after that many verdicts |
| Time in which the host did not run counts for little | The answer may be lying in its socket |

Which nodes have an entry, and when it is acknowledged, are as they were. So the journal's model, in which a writer may leave at any step, did not change.

## Gain

In virtual time, 160 journals of one host each wrote every 0.6 s for two minutes, to 75 nodes in five racks. Moves cost nothing there, so the storm does not feed itself.
"Alone" is the same code with no memory and no sharing, which is close to the old rule.

| | Moves, alone | Shared | Pings, alone | Shared |
|---|--:|--:|--:|--:|
| Every node pauses for up to 0.8 s, a third of the time | 10,178 | 46 | 21,050 | 5,822 |
| Every disk stalls for up to 3 s, and pings are answered | 4,970 | 60 | 175,530 | 47,643 |

A paused node and a lost rack were each left after 252 ms, and a node that was lost in the storm after 1.45 s, which is the price.
With real processes, a write waited 0.27 to 0.30 s for each of three paused nodes, the leader among them, at a load of about 60.

`bench/journal-storm.py` makes the storm with real processes: 12 nodes that each stop for up to 0.6 s at a time, and 60 disks that write for 30 s. One run each.

| | Moves | Processor seconds | Mean write, s | Slowest, s | Load |
|---|--:|--:|--:|--:|--:|
| Before | 838 | 29 | 0.20 | 2.04 | 40 |
| After | 7 | 16 | 0.15 | 0.91 | 95 |

[The evacuation](where-the-time-goes.md#a-quarter-of-the-target-again-on-84-machines) then ended, with 512 such moves in all, but on storage machines of twice the size.

## Probes

An evacuation made nine `journal.probe` calls for each `journal.create`. Each of a segment's three holders asked all three about it, at each visit to each quiet segment, and the writer once more.

| Change | Calls before | Now |
|---|---|---|
| A node's janitor asks about all of a round's segments together | Three for each segment that is due | One for each other holder |
| A writer does not ask over a connection that is older than the segment, since that ends with the node's process | Three for each segment | One for each connection |

With 400 VMs on 12 nodes and ten writes a second, all nodes' calls in three windows of 15 s fell from 9,261, 8,221 and 9,311 to 7,423, 6,997 and 8,897. Probes were not counted apart.

Asking nothing while the writer's host is up would save the rest. But only a probe notices a folder that was emptied under a running node, or a host that is back and has not attached the disk.
