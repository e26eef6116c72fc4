# A restored catalog cannot vouch for its own pairings

## The problem

A restored flock may have moved away since the backup, so it waits until every paired site has answered. But the list of
paired sites came from the backup too. One from before the pairing asked nobody, and both sites then took writes.

## Options

| Option | Built | Outcome |
|---|---|---|
| Always require `promote --force` after a restore | no | Safe only if the operator checks, and it teaches them to force |
| Have the other site announce itself | no | The restored site no longer trusts its certificate, and the link may be down |
| The restoring node keeps the paired sites' names outside the catalog | yes, first | Misses a pairing made while that node was down |
| Every node keeps them, and all must report | no | A restore follows the loss of machines, so it would always wait for some |
| Every node keeps them, and a majority must report | yes | Chosen |

A restore lists the backup's nodes as witnesses. Every node, listed or not, answers with the names in its folder.
Nodes that have been removed do not count. The test deletes the restoring node's list, and the host's is enough.

This is not a proof. It fails if most of the backup's nodes missed the pairing, or have been removed by force, as when a site
was replaced almost whole since the backup. A node that reports later then stops the flocks again. Release 0.5.0 keeps no list, but a node writes one as soon as it is upgraded.

## What else a backup cannot vouch for

The same reasoning now covers all of a restore: the backup is a guess, and whoever outlived the catalog knows better.

| What may have changed | Who knows | The option that lost |
|---|---|---|
| Pinned chunks were collected | A survey of the storage nodes | Leaving it to the operator's `verify`, which skips present states |
| A host writes to an unlisted segment | Storage nodes, which close all of theirs | Fencing by disk from the link node, which cannot name nodes that joined later |
| Keys and tokens were revoked | Every node's own folder | Only listing the credentials that come back |
| Grants and pairings were withdrawn | Every node's own folder | Remembering the latest networks and pairings whole |
| A paired site still fetches from this one | That site, which lists its open jobs | Pinning the roots that it names, or asking only about jobs from before a time |
| The restored site was a standby, and has forgotten copies | The home, which asks every 10 s | Unmarking every copy on news of the restore |
| A move that is being offered was handed over long ago | Its source, asked after the restore | Confirming every flock that arrives, which would stop live moves |
| Disks were at different points of their journals | Nobody, so the flock is marked | Marking only flocks of which a journal is gone |

Three models have restores: `crates/flock/tests/restore_model.rs`, `crates/disk/src/journal/restore_model.rs` and
collection's. They were written after the fixes, and only the first found anything. The promise checker has no restore,
since its history assumes that nothing confirmed goes back. `cases/catalog/restore-of-a-busy-site.py` restores a backup from a
random moment under load instead.
