# A site was healthy while maintenance kept its journals short

Found by a tester (a model) of storage and live disks. A node was back from its restart and still in maintenance. Flushed writes had two copies, and `status` said three.

**Cause.** Placement passed over such a node, and `status` lowered its demand to match.

**Fix.** A node in maintenance [counts for journals](loss-journal-stays-in-two-racks-after-a-racks-restart.md). It is chosen after others that would serve as well.

**Test.** [The case](../../cases/disks/wrong-healthy-while-maintenance-keeps-journal-short.py).

**Cost.** Writers that need the node pause briefly when it stops.
