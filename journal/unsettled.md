# When a cycle may presume that a page has not arrived

A cycle sweeps what lies below a transfer's absent page, and one dead node must not stop collection. So it presumes a page absent if the
nodes that do not answer are too few to have confirmed it. That is false if the other node with the page has lost its disk or left the
layout, or is no longer a stand-in.

One catalog record now says that this may be so. A storage node writes it when it starts, and so does each change of layout. The first
live storage node marks it as over once every member has reported that it owes no copy to any other that has room. The record names those that have none, until they have caught up, and
their denials [count only beside another owner's](bugs/promise-gc-sweeps-copy-whose-owners-are-full.md). A site of up to three storage nodes has
no stand-ins, and never has the record.

| Option | Why it lost |
|---|---|
| Always wait for every stand-in | One dead node would stop collection during every move |
| Owners catch up from their stand-ins | It misses a stand-in that loses its disk while the owner is down, and stand-ins that have changed |
| A transfer records that it used a stand-in | It puts the catalog on the data path, and misses pages that the transfer found under a seal |
| Deleting the record when it is over | The model found that a restart and its repair can both fall within one search |
| Each restarted node asks all the others | Calls grow with the square of the nodes, and it misses an owner that was replaced |
