# Folded journals filled a site for good

Found by a tester (a model) of storage and live disks. Four guests overwrote the same blocks, and a site with 4 MiB of chunks took no more writes.

**Cause.** A segment was kept up to 256 MiB however little room was left, and appends never asked for room. Once folds had none, each unfolded tail kept its whole segment.

**Fix.** Journals have [a share of the room](../room-for-journals.md), which has the cost.

**Test.** [The case](../../cases/disks/hang-folded-journals-fill-site-for-good.py). On a busy machine it passed in both of two runs on 0.8.0. [Another](../../cases/disks/hang-many-guests-journals-fill-site.py) has forty guests, whose segments are all short, and failed there.
