# A drain filled the other nodes and never ended

Found by a model that read the code.

**Cause.** A drain counted the nodes that would be left, and not their room.

**Fix.** It plans the layout first, and is refused if a node that gains partitions could not hold them at the site's present mean size
of a partition. Nodes that do not answer are not judged, and a drain that has begun can be repeated.

**Test.** `cases/storage/hang-drain-fills-the-other-nodes.py`.

**Cost.** One question to each storage node. Garbage counts until it is collected. A site can still fill after a drain has begun, and
`maintenance off` then calls it off.
