# A backup was useless once the catalog nodes' machines were lost

Found by a tester, a model. The storage nodes were whole, but no command would take the backup.

**Cause.** `site restore` needed the folder of a node with the catalog role, and only a running catalog could make one.

**Fix.** The backup holds the site's authority, so it can enrol a node by itself. `site restore` on any node that is left
gives it the catalog and link roles. `site init --backup` does the same for a machine with no node's folder, which covers a
site of one node whose data disk has outlived its system disk. The key of a lost machine of that name is revoked. Both make
an admin credential, since the first one is written to the folder that was lost.

**Test.** `cases/catalog/hang-backup-useless-once-catalog-machines-are-lost.py`. It had accepted any restore on a storage node that
reported success. It now brings the site up both ways and reads the snapshot back.

**Not taken.** Letting a restore replace the authority of a site that was just founded. `site init` must refuse a data folder
of the earlier site, so a lone node's data would have stayed out of reach.

**Cost.** Unless the node takes the name and address of a lost catalog node, the others must be joined again to find it.
