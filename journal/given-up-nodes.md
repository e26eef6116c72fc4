# A node that is given up may have the last copy

After ten minutes down a node leaves the layout, and its partitions are copied from the other owners. Those may lack a chunk without
knowing it: one was paused or cut off, or its copy has rotted. Reads no longer ask the node, so every answer is "no".

The layout now lists its **absentees**, each with a bit for every partition that it held or stood in for. A chunk that all nodes deny is
lost only if no absentee has that bit. Otherwise it is *out of reach*. The planner strikes an absentee off once it is back and has no
chunks but those of its own partitions. One that is removed stops counting at once.

| Option | Why not |
|---|---|
| Never give up two owners of a partition | A site with two dead nodes would stay unrepaired. And one node is enough, with a rotted copy |
| Record every outage, to know who is behind | Pauses and cuts shorter than 4 s are never seen |
| Have searches wait for absentees, as for owners that are down | The survey would never end. So no snapshot would be named, `copy` and `move` would stall and not refuse, and `promote` would choose an unreadable snapshot |
| A record apart from the layout | A reader could see the layout without the node before it saw the record |

Only the chosen one was built. A state that is out of reach keeps its record of damage, with a mark. So it is refused, fetched and
guarded from `node remove` as before, also by a node on 0.6.0, which ignores the mark. A planner on 0.6.0 drops the list when it next changes the layout, and the site
then answers as that release did.
