# A site of three nodes cannot replace its only link node

Open. Found by a tester, a model, with [the faulty advice](hang-link-role-advice-ends-catalog-of-three.md). The site has no API, and must be restored from a backup, which loses all that is newer.

**Cause.** A node takes a role only when it starts, and neither of two voters left of three can vote after a restart.

**Tried.** No change of code, for lack of time. It needs a way to take the role without a restart, or to back the catalog up without the API. The manual advises two link nodes.

**Test.** The case of this name, which is expected to fail.
