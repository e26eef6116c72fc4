# A cancelled move went on crossing

Found by the `link` tester, a model.

**How it showed.** After `job cancel`, the link stayed full and the destination stored the whole boot profile as garbage.

**Cause.** Hosts were told to prefetch, and neither they nor the link nodes that served them looked at whether the transfer was still open.

**Fix.** A host stops when the hold closes. A link node already reads the hold whenever it records a transfer's counts, and now ends readers' tasks when it finds it closed. Refusing every task under a closed hold was rejected, since mending walks under one that was never opened.

**Test.** `cases/moves/promise-cancelled-move-goes-on-crossing.py`.

**Cost.** One catalog watch for each host that prefetches. Not measured.
