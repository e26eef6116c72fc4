# Folds shared the last room, and none ended

Found by a tester (a model) of the room for journals. Forty guests wrote 440 MiB on a node with room for 493, and `stop` kept failing.

**Cause.** Nothing closed a segment under 16 MiB, so unfolded writes could take nearly all the room. Their folds then began together, and each stored a part.

**Fix.** Once journals have a third of [their room](../room-for-journals.md), a segment is closed at its share of the rest. So folds begin while they still fit.

**Test.** [The case](../../cases/disks/hang-folds-share-the-last-room-and-none-ends.py).

**Cost.** In this case some writes now fail with `ENOSPC`, where all were taken and could not be folded: 441 and 1,442 of 3,520 in two runs. Beginning at half of the room refused 1,261 to 1,442 in three.
I guessed that a third would refuse none. The likely cause is that the folds fill the node for a moment.

**Left.** Folds do not take turns. If they are held up while guests fill the room, they can still crowd each other out.
