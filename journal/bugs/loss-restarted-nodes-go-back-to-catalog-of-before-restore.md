# After a restart, nodes followed the catalog of before a restore

Found by a tester of the fixes, a model. After a restore on one of five voters, the whole site restarted, and the other four came up first and elected a leader.
The storage nodes followed it, and deleted every copy of the journals written since. 0.6.0 passes, probably because its nodes do not look for a catalog among the spares.

**Cause.** A node forgot at a restart which term it had reached, and took any leader while it knew none.

**Fix.** Every node saves the latest restore that it has heard of, and its catalog client follows no leader of an earlier term. The node's voter and its
journals go by that same number. [The design](../returning-voters.md) has the rest.

**Test.** The case of this name, also with `NEW=s1` and `NEW=c2`, and `crates/catalog/src/server/tests/restore_model.rs`.

**Failed attempt.** At first only the janitor of journals heeded the restore. The segments survived, but no host served the disk. That check is gone.

**Wrong guess.** That the old catalog's terms stay below the restore's. Old voters take up the restored term as soon as it overrules them, and could then elect one of
themselves above it. This was found by reading, and only the model shows it. Now no voter stands, or gets a vote, a million terms past its log.

**Cost.** Going back to the old voters takes a backup of theirs and another restore.
