# A paused link node replayed an old move into a restored catalog, and two sites ran the flock

Found by a tester, a model. The node held the last offer and the hand-over of a flock that had since gone back to its source.

**Cause, fix and cost** are those of [a late offer](promise-late-offer-makes-restored-site-take-hand-over-twice.md). The mark stays, so the flock arrives stopped and gives way to the source.

**Test.** The case of this name, which also moves the flock to the restored site afterwards. It is a race, and showed the bug in 5 runs of 6.
