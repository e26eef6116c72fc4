# A probe through a relay that went by files passed for the guest

It is what [an earlier fix](loss-probe-through-piped-relay-passes-for-the-guest.md) left. The host has no hooks, and its agent has restarted. Another client came and went
through the guest's relay, and a plain `stop` then fenced the guest, which had yet to dial again.

**Cause.** NBD has no name for a client, so the agent told a relay by its descriptors. One that opens a file for each request has none to show.

**Fix.** Any program that is not known to use a disk itself may be a relay. The 179 lines that looked at sockets, pipes and terminals are gone. They had needed three fixes, and no look can see a file or shared memory.

| Considered | Why not |
|---|---|
| Keep the sockets in a process that outlives the agent | No connection would break at a restart, but that process needs its own upgrades, and requests under way would have to pass between agents |

**Cost.** An operator's own NBD client needs a status hook or `--force` [once its connection has broken](loss-unknown-client-that-came-back-passes-for-the-guest.md).
The checker already falls back on `--force`, and the lab's clients are the program itself.

**Test.** The case of this name.
