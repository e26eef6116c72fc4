# A node exited if `site recover` had its folder

Found by CI, in `loss-site-that-lost-most-voters-needs-a-backup`, which starts a node and at once recovers on it.

**Cause.** The command could win the folder's lock. The node then exited after 3 s, saying that it was running already.

**Fix.** Commands also hold a lock that a starting node waits for. It is on the key's file, so that a full disk needs no new one.

**Test.** `a_node_waits_for_a_command_and_refuses_a_second_node`, and that case, unchanged.

**Cost.** A node does not start while such a command is stuck.

<!-- area: catalog -->
