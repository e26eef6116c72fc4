# A removal died with the catalog that confirmed it

**Found by** a tester (a model) of the fixes to restores. A restore let a machine in again that had been removed a second before the catalog stopped.

**Cause.** Its key was revoked in the background, 2 s after the command had returned.

**Fix.** The command waits for that, and for enough nodes to store it. A restore also revokes the keys of the nodes that a dropped log has removed.

**Cost.** `node remove` takes 2 to 6 s longer.

**Left.** It does not wait for a voter whose vote is still needed after 6 s, or for the link node that serves the request. Those are revoked later.

**Test.** The case of this name.
