# A move of high priority got one link node's share

Found by the tester of the link, a model. With three link nodes, a small move of high priority ended about last, behind six of low priority.

**Cause.** Priority ordered only one node's queue, and the link was divided evenly among the nodes. A move of under 64 MiB runs on one.

**Fix.** Each node reports the highest priority of its bulk. While one wants more, the nodes that have only lower priorities share a seventh as much. A node with a boot set or a live move's memory never yields.

**A first version** let the yielding nodes go on judging the link. In the simulation, with 8 or 32 nodes, the high move then had 45%, probably since a very small part makes a node overrate it.
They now take the others' estimate as a bound, and it has 87%.

**Test.** `precedence_holds_between_nodes_and_starves_none`, and the case. The move's share of the bytes while it crosses was 39 and 47% before the fix, and 72 and 75% after.

**The case's first bound was wrong on a slow machine.** It asked that the move end within 55% of the time until all had. But the low moves cross while the others are being started,
and that time was not counted. At a load of 200 to 380, starting took 11 to 20 s in eight runs of ten, and up to four low moves had ended by then. The move had 62 to 80% of the bytes, yet took 61 to 97% of the time.
In the other two, starting took 5 s and it took 45 and 46%.

Holding the low moves back under a cap of 1 Mbit/s until all had begun did not mend that bound. At a load of 370 the link carried a tenth of its cap, and more once the load fell, so the move took 38 to 60% of the time with 72 to 75% of the bytes.
So the case keeps that bound where starting takes up to 5 s. In every run it also counts the move's share of all bytes until it is seen to have ended, which on a full link falls with each second that it ends late.

**Cost.** None known. Which of equal jobs has least left still counts only within a node.
