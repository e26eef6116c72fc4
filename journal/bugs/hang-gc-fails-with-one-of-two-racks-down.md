# With one of two racks down, an open copy can fail a cycle

Open. Found by the model that fixed [the same bug for three racks](hang-gc-fails-with-a-rack-down-and-a-copy-open.md).

**How it shows.** A copy to the site is stalled, and a rack goes down. `gc` fails, and frees nothing. With no copy open it works.

**Cause.** A cycle must know that a page of the copy has not arrived. With two racks, or a rack of one node, a page may have been
confirmed by two nodes of the rack that is down, so the other nodes cannot rule it out.

**Why it stays.** The fix for three racks confirms a page only in two racks. Here that would stop transfers under faults that they ride out now.
Passing over the page would give up the chunks below it. Cycles fail until the rack is back or replaced.

**Test.** The case of this name, and with `--lone-node` for a third rack of one node.
