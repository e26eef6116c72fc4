# A flock whose source was lost while it arrived could not be used

Fixed by [`salvage`](../salvage.md). A model listed it from the manual.

**How it showed.** `move` hands a flock over, a client writes and flushes at the destination, and every node of the source dies. The flushed block
still read back, but an export had not ended after 40 s.

**Cause.** A root could not say that some of its bytes are missing, so everything waited for them.

**Fix.** `salvage` turns what never came into holes, which read as errors. A source that returns fills them.

**A like limit.** A write counts once two nodes have synced it, so losing both disks before the third copy is made loses it. Waiting for three
would stop a site of three storage nodes whenever one is down. This has no case.

**Test.** The case of this name used to ask for a whole export with the source dead. It now asks for every byte that had arrived or was written, for an
error on each other, and for the same whole export once the source is back. The three cases named `promise-salvage…` cover the rest.
