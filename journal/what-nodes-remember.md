# What nodes remember for a restore

## The problem

Locks, revocations and withdrawn rights must outlast a restore, so each node copies them to its folder. Three gaps let them be undone:
a command was confirmed before any copy existed, a failed copy was not tried again, and a restored catalog served before the nodes had reported.

## Choices

The options against were weighed, and not built.

| Question | Chosen | Against |
|---|---|---|
| When a restored catalog learns | The restore asks each node that it has fenced, and fails if one cannot say | Holding the API until the nodes report. Nodes that must be joined again need that API |
| When the command is confirmed | Once each running storage node has answered, and enough have stored it to meet every restore | Putting the facts in the roster, as pairings are. Every node copies each roster, and locks can number thousands |
| How nodes get it then | The link node sends it | Having them read the catalog. After a rebuild they vouch before they can find it, and that is when an operator revokes |
| A log that `--force` drops | Counts as one more memory | |

## The price

`lock`, `project set --lock`, `credential revoke`, changes to networks, `site pair` and `site unpair` read five small tables, send them to each storage node, and wait for its sync.
If too few can write, the change is in force and the command fails as unavailable. A restore makes one more call to each node.
