# Passing over link paths that fail

A link node can lose one of its two networks and still answer on the other. Both cases are now decided by comparison,
so that a fault of the whole link or the whole site passes nobody over.

| The node has lost | Who notices | Whose word counts | Code |
|---|---|---|---|
| Its own site | The other site, by a slow or refused call | Its own site's catalog, through any of its link nodes | `remote/absence.rs` |
| The other site | Its own site, by a failed miss, task or letter | Probes by it and by its siblings | `stranded.rs` |

These were weighed and not tried.

| Option | Why not |
|---|---|
| A node without its catalog refuses probes | During an election every node would look dead, and pieces on their way would be given up and sent again. Reads need no catalog |
| Suspect any node that replies "unavailable" | The suspicion lasts 3 s, so every few seconds a guest would wait for the same failure. It would also move the pacing from node to node during a cut |
| Try the next node at once | A read across a cut link would take three times as long to fail |
