# Collection swept an open copy's chunks after a rollback and a death

Found by a model, while fixing `wrong-stored-chunk-reported-absent`.

**How it showed.** A copy's page was on two nodes. One died and the other came back on an old disk. Cycles took the page for one that had
not arrived, and deleted the chunks below it, which would have had to cross again.

**Cause.** A node that restarts while a peer is down is believed when it says that it lacks a chunk.

**Fix.** The walk takes an absence from fewer than all nodes only if the page's owners had caught up from every other owner when the
cycle began. Otherwise it waits for the rest, and the cycle fails.

**Test.** `cases/storage/promise-gc-sweeps-copy-after-rollback-and-death.py`.

**What was left.** Owners do not catch up from stand-ins, which took [another fix](promise-gc-sweeps-copy-whose-page-is-on-a-stand-in.md).

**Cost.** If a node restarts while another is down, and a transfer's maps have yet to arrive, cycles fail until the other is back or replaced.
The same goes for one node down while a storage node runs 0.6.0.
