# A link node that was cut off from storage nodes called them down

**Cause.** A storage node counted as up only if it gave its report to the node that was asked. `status` then advised removing
sound nodes, and `ok-to-stop` took them for stopped already. One cut-off node was enough.

**Fix.** A node with heartbeats and no report is `unreached` if another node can dial it and this one cannot. It is `up`, the site
is `degraded` and not `healthy`, and `ok-to-stop` refuses whatever would rest on its copies.

**Test.** `cases/storage/wrong-cut-off-link-node-calls-storage-down.py`.

**Cost.** Up to 2 s more for a `status` while a node with heartbeats is silent.
