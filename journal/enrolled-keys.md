# Only an enrolled key is a node

The exception for a site that does not work [has since been removed](backup-is-no-identity.md).

**Problem.** Up to 0.8.0 a node was whoever had a certificate from the site's authority and was not listed as removed. Every node and every backup has that authority's key.
So a removed machine signed itself a new key and came back, and a stolen backup made a node, a partner or an API. Four `leak-` cases show it.

| Option | Outcome |
|---|---|
| Keep the authority's key on voters only | Not built. A removed voter or a backup still has it |
| A new authority at each removal | Not built. Clients, partners and nodes that are away would need a safe way to learn it, which is the same problem |
| A secret that only backups hold | Not built. `site recover --data` has only a log, and backups of 0.8.0 have no such secret |
| A step on a survivor for every rebuild | Lost. The manual promises that `site init --backup` works as it stands, and nodes that were off would each need the step |
| **Lists of enrolled keys, with an exception for a site that does not work** | Chosen |

**Design.** Each endpoint has a gate, which judges every request and every dial by name and key. Each method names the least standing that its caller needs.

- A node keeps the catalog's list in its folder. About any other key it asks the catalog, or else nodes that it knows, so one that was away catches up.
- A restore gathers the lists with the locks. So a node that is newer than the backup goes on, and its removal finds its key.
- A machine with a new key first claims the right to rebuild. Each node grants that only if it and the nodes that it asks see no commit, or no link node, for 4 s.
  The claim opens only the calls of a restore. "No commit" alone would not do: storage nodes vote, so a catalog often outlives its only link node.
- Partners tell each other their lists, and `site pair` carries the first. A link node that is new to the partner collects signatures from its site's other nodes.
  A chain of signatures made at each join lost to that, since it breaks when the signer is removed, and a rebuilt node has none.
- Each node does keep the one signature from its own join, for [a partner that was down](bugs/promise-partner-that-was-down-never-follows-moved-site.md) and [a restore that missed it](bugs/loss-rebuilt-site-does-not-hear-lock-that-newer-node-keeps.md).
- That was not enough for [a voter that was away](bugs/hang-voter-that-was-away-refuses-newer-voters.md). So chains came back beside the lists, with signatures from several nodes, which mends both of their faults.
- The command line pins each URL's key and asks the other URLs about it. It cannot fail closed, because a configuration must keep working when its one-node site is rebuilt from a backup.
- Under a lock, the list must have the key before the join. Only a node can write it there, by `node admit`.

**Browsers.** Name constraints in the site's authority would need all future link nodes' names at `site init`, and `curl --cacert` would refuse any other.
So `site browser-ca` signs a second certificate for the same key, limited to the present link nodes. That serves existing sites too.

**What failed.**

- Sharing an inquiry as a plain future. It waited for a dial that waited for it, the two wakers locked each other, and a host hung at its start. It is a task now.
- Accepting a member's new key only with a later epoch. After a power cut the voters wait for all, and one whose folder `site recover --data` had made again was never heard.

**Cost.** A rebuild or a recovery under a new key takes 4 to 8 s longer. Each link node calls each partner once an hour, and when keys change. A command with several `urls` makes up to four more handshakes, and waits 0.1 s for a silent node.

**What is left.**

- While a site does not work, a thief with its authority's key and a way to its ports is as good as its operator. Nothing that both have can tell them apart.
- A node that is cut off from all others takes its site for down.
- A folder of 0.8.0 has no list until the node first reaches the catalog, and a pairing of 0.8.0 none until the partner first calls.
- Clients other than the command line check only the certificate.
