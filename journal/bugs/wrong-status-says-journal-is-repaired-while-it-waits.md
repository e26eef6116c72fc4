# `status` said that a journal's repair ran by itself, while it waited for a node

Found by a model that read the code. With one of three storage nodes down, `status` said that the repair of chunks waited for it, and that
of recent writes did not.

**Cause.** The text was fixed. A new segment needs nodes enough to take it, and a copy to be made from.

**Fix.** Where either is lacking, `status` names the nodes that are down. A node that is full is still named only in a problem of its own.

**Test.** The case of this name. **Cost.** None.
