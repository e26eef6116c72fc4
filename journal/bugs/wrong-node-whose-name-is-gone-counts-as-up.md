# A node whose name alone no longer resolved counted as up

Found by a tester, a model. The fix for [an outage of DNS](hang-dns-outage-takes-the-whole-site-down.md) caused it.

**How it showed.** One storage node's name was deleted. Another node restarted and could not catch up, while `status` showed
every node up.

**Cause.** A witness that could not look up a name never counted, whether DNS was out or only that name was gone.

**Fix.** It counts if it can look up its own name, and the asking node can open a new connection to it by that name. A witness
now dials before it tests the name, so that a slow look-up is not taken for a missing name.

**Test.** `cases/storage/wrong-node-whose-name-is-gone-counts-as-up.py`.

**Cost.** The witness's own name proved [too little](hang-dns-outage-spares-only-catalog-nodes.md), and [some have none](wrong-only-named-node-counts-as-up.md).
Other nodes' names have replaced it.
