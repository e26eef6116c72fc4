# The manual had no way to replace a site's only link node

Found by a tester, a model. With that machine lost, `node join` had no API to ask. `site restore` on a voter gave it none, and `site init --backup` lost what was newer than the backup.

**Cause.** Only link nodes enrol others. A node already records the roles in its `node.toml` when it starts, but the manual did not say so.

**Fix.** No code changed. `docs/installing.md` gives the three settings, which need no backup and lose nothing.

**Test.** The case of this name follows the manual, then removes the lost node, joins another and copies to the paired site. It replaces the tester's script, which tried `node join` and `site restore`. Those still do not help.

**Cost.** None.
