# A cut-off host answered reads with stale data

**Found** by a tester (a model). After the new host had flushed "balance 0", the old one gave "balance 100", also to new connections, in 4 of 4 runs.

**Cause.** A read needed no other node, and a host learnt of a fence only by a write or from the catalog.

**Fix.** [A lease on reads](../read-lease.md). It replaces the check after a pause.

**Cost.** The first write after a host is lost waits up to 3 s, and so does a forced stop. A host that reaches neither the catalog nor enough storage nodes stops reading.

**Test.** The case of this name.
