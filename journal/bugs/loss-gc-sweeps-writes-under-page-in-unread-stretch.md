# Collection swept writes below a page in an unread stretch

**Cause.** A node with an unread stretch denied every chunk that its index lacked, and collection took an absent page of an arriving disk for one that had yet to come.

**Fix.** The node now says that it cannot read, and a cycle needs proof to pass over a page. [Proof of absence](../proof-of-absence.md) has the design.

**Test.** `cases/storage/loss-gc-sweeps-writes-under-page-in-unread-stretch.py`.
