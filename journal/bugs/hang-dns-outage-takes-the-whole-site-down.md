# An outage of DNS made a site take itself down

Found by a tester, a model. The check of a node's own port caused it.

**How it showed.** Twelve seconds after host names stopped resolving, every node but the leader had stopped its heartbeats, though
every open connection worked.

**Cause.** A witness that could not look up a node's name answered that it could not reach the node.

**Fix.** Such a witness does not say. And a witness counts only if the asking node can open a new connection to it, which covers
any other fault that stops new connections everywhere.

**Test.** `cases/catalog/hang-dns-outage-takes-the-whole-site-down.py`.

**Cost.** A node that can neither take nor open new connections counts as up for as long as its old ones work.
