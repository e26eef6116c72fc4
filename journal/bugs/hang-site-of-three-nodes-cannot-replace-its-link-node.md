# A site of three nodes could not replace its only link node

Found by a tester, a model, with [the faulty advice](hang-link-role-advice-ends-catalog-of-three.md). The site had no API, and had to be restored from a backup, which loses all that is newer.

**Cause.** A node took a role only when it started, and neither of two voters left of three can vote after a restart.

**Fix.** While no link node is up, each node reads its `node.toml` every 2 s, and takes the link role if that has been added. It logs a mistake in the file or a port in use, and runs on.

**What lost,** by reasoning. Letting a voter that was stopped cleanly skip its poll would trust a machine that was rolled back whole. Asking by SIGHUP would kill a voter of an earlier release.

**Test.** The case of this name. It followed the manual in restarting the voter, which must still abstain then, and now follows it in not doing so. It also makes three mistakes in the file first,
and afterwards replaces the lost voter, writes to a disk and copies to another site.

**Cost.** None while a link node is up.
