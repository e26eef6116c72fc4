# Writes stopped once one of two dead nodes was given up

Found by a tester, a model. In a site of four storage nodes, snapshots then failed and a guest's writes stalled. 0.6.0 has it too.

**Cause.** The only stand-in became a new owner of the moving partitions, and so counted for nothing in the old owners' quorum.

**Fix.** Once stand-ins are called, any holder outside a quorum's row counts as one. It keeps its copy until every owner has it, as a stand-in does.
The model then found the same stall in look-ups, which waited for a stand-in's denial.

**Not chosen.** Counting such holders always. With every node up, a confirmed chunk could then be denied by two old owners, and be sent again.

**Test.** `cases/disks/hang-writes-stop-once-one-of-two-dead-nodes-is-given-up.py`, and the setting `Moving` of `ballot_model.rs`.

**Cost.** A reader that presumes [must wait](wrong-chunk-presumed-absent-during-a-move.md) while both of such a chunk's nodes may be down. Collection
[presumes nothing during a move](../unsettled.md).
