# `verify` reports a loss because one link node is cut off

Found by the checker, in its first run with a node that could be dialled but could not dial. `verify` said that 156 of a
snapshot's 438 chunks had no good copy. All had three.

**Cause.** `verify` deals pages to every link node. A count of copies passes over storage nodes that do not answer, so the
link node counted only the copies that it stored itself.

**Fix.** Unless the catalog has several storage nodes down, a count of none must be confirmed by a search, which waits for
every node that may have the chunk. If that fails, so does the link node's part, and the node that was asked does it instead.

**Test.** The case of this name, and the checker's `--halfway` run. The case's first version passed without the fix: a link
node that stores nothing cannot read the pages either, and so already failed.

**Cost.** A second read of the missing chunks. Beside such a link node, `verify` takes up to 40 s longer. Counts above none
can still be too low then.
