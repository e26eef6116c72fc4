# Scattered writes were admitted without room

A tester (a model) found it.

**How it showed.** A site of 64 MiB took a flock of 112 MiB, though the dry run had refused it.

**Cause.** The first check took the roots' counts of blocks for an upper bound. They leave out most of what patches add.

**Fix.** It takes the disks' sizes, which are one. If those do not fit, the flock is measured as before.

**Test.** The case of this name.

**Cost.** One more round trip for a flock whose disks are larger than the free room.
