# A backup alone proves nobody's identity

**Problem.** Every backup has the key of the site's authority, and an admin's token can make one. In 0.9.0 a machine with only that could rebuild a site whose catalog or last link node was down,
and so drop locked snapshots. A partner took it for the site if it had a link node's address. Both rested on an inference: a site that seems down is being rebuilt by its operator.
Two cases showed it, `leak-backup-rebuilds-site-that-is-down-despite-its-locks` and `leak-backup-alone-poses-as-paired-site-at-its-address`.

[The earlier design](enrolled-keys.md) had kept that because the manual promised a rebuild with no step on any survivor. That promise is withdrawn.

| Option | Outcome |
|---|---|
| Ask for `node admit` only under a lock | Not built. The inference would stay, with its code, and a site without locks has data to lose too |
| `node admit` on every survivor | Not built. It is 300 commands in the worst hour |
| A recovery secret that backups lack | Not built. It is one more thing to lose, and old sites have none |
| **`node admit` on one survivor, whose signature convinces the rest** | Chosen. Nodes already signed references for each other |

**Design.**

- The command asks every node that it can find for the standing of a rebuilder. A node grants it to a key on its roll, and adds a reference. The command shows that to the nodes that refused.
  If one still refuses, the command ends before it has fenced anything, and prints the command and the node.
- A reference counts only while the catalog is silent, since `node admit` tells one that serves. A key that came in by a reference gets no more, so a removed node cannot launder a key through a node that was away.
- A node that was off asks whoever is at a member's address for its references.
- `node admit` needs no catalog. The key stays in the node's folder until a catalog lists it, and the node puts it there, so that `node remove` finds it.
- A partner believes only link nodes whose keys it knows. A restore gives an empty list to a pairing that has none, which used to mean "believe any certificate".

**Deleted.** The 4 s watch for a working site and the call that asked other nodes for theirs, trust in a partner's address, and the time after restoring a backup of 0.8.0 in which any certificate could add locks.

**Wrong first guesses, found by reading the cases.**

- Writing the admitted key into the roll itself. The next news from the catalog overwrites that, so a voter with a new key could be shut out just as the catalog came back.
- Having a node say nothing to a machine that it refuses. A host that alone remembers a lock would then stay silent, and the rebuilt site would delete the snapshot. So it sends its locks and revoked credentials, and nothing else,
  to the members' addresses. A thief at such an address learns the names of flocks with locks.

**Cost.** A rebuild takes two more commands: `node admit`, and the repeat. With no catalog, `node admit` waits 5 s for one. If no node was running, each partner needs `site pair`.
A lock that only a node of 0.8.0 keeps, and that is newer than the backup, binds once that node is admitted.

**What is left.**

- The command line still sends its token to a new key if no other link node objects. Failing closed needs a command by which each client accepts a rebuilt site, and `curl` would not follow.
- A site that upgrades from 0.8.0 or earlier learns its partner's keys once, by address.
- The rebuilding command believes whoever answers at its nodes' addresses with a certificate of the site.
