# Transactions, failover and restore in the catalog

Figures are in `docs/catalog.md`.

## Reads at one revision

A transaction is a closure that reads, decides and writes. Checking its reads only at commit would let it act on, or
return an error from, a state that never existed. Sending the growing read set with each read would be quadratic, and
listing a busy table could starve. Neither was built.

Instead the leader keeps the overwritten values of its last 65,536 changes. The first read pays one round of
heartbeats and fixes a revision, and later ones are answered as of that revision. The same history gives mirrors their
deltas, and lets a backup or a 45 MiB table be read in pages. A listed prefix is checked by its row count and newest
version alone.

Voters remember conflicts as well as successes. Otherwise a delayed copy of "create if absent" could apply after the
client had been told of a conflict and had run the transaction again.

## Failover

openraft waits for the leader's lease and then an election timeout, 1.3 to 1.6 s here. Shorter timeouts would flap on
a busy machine. A killed leader gives better evidence than silence: its connection closes and a new one is refused.
Followers then drop the lease and campaign in turn, behind a pre-vote, so a wrong guess costs nothing.

With 500 nodes in the voters' own process the first version took 1.6 to 3.7 s, against 0.08 to 0.2 s with three nodes.
Every node dials the survivors at once. Three changes followed: the benchmark gave the crowd its own threads, a new
leader knocks only on quiet catalog nodes, and voters keep connections to each other open.

None of that was the main cause. About one kill in five still took 2 to 16 s, with further elections and live nodes
reported down. I blamed handshakes, then the growth of the descriptor table, then fsync, then the busy machine.
Growing the table beforehand, a run on tmpfs, and sampling the threads' kernel waits ruled those out. The clue was that
a run without the write phase never showed it. After a failover 1,000 polls arrive with revisions up to 15 s old, and
each scanned all history since then, under the state's lock, which starved Raft of threads. With an index of the last
change to each key, 16 kills out of 16 took under 1.7 s, and no live node was reported down.

A node whose only seed died within a second of its start never found the catalog again, and was voted out while
healthy. Clients now also ask every catalog node in the member list, and a voter that answers Raft is never dead.

## A full disk

The first reserve was released 256 KiB at a time. In the test, another writer took each remainder at once, so a 1 MiB
reserve bought four writes and deletions stopped. Releasing exactly what each write needs passes the same test.

## Restore

A backup's counters are behind the ones that nodes have seen, and nothing that survives is sure to know by how much.
Adding a fixed gap repeats numbers when one backup is restored twice. So the floor is the time in microseconds. Using it
as the Raft term and index too means that old voters are merely far behind, and no message needs an epoch.
