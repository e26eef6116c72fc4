# A move of high priority got one link node's share

Found by the tester of the link, a model. With three link nodes, a small move of high priority ended about last, behind six of low priority.

**Cause.** Priority ordered only one node's queue, and the link was divided evenly among the nodes. A move of under 64 MiB runs on one.

**Fix.** Each node reports the highest priority of its bulk. While one wants more, the nodes that have only lower priorities share a seventh as much. A node with a boot set or a live move's memory never yields.

**A first version** let the yielding nodes go on judging the link. In the simulation, with 8 or 32 nodes, the high move then had 45%, probably since a very small part makes a node overrate it.
They now take the others' estimate as a bound, and it has 87%.

**Test.** `precedence_holds_between_nodes_and_starves_none`, and the case. That compared the move's time with the time until all had ended, and so failed 2 runs of 3 on a loaded machine
after the fix: two of the low moves had ended while the others were being started. It now counts the move's share of the bytes while it crosses, which was 39 and 47% before, and 72 and 75% after.

**Cost.** None known. Which of equal jobs has least left still counts only within a node.
