# A second salvage took memory and time by the disk's size

A tester (a model) found it.

**How it showed.** Salvaging a sparse disk of 4 TiB that was one hole already took its link node past 1.5 GiB.

**Cause.** A mask stores a wholly missing stretch as one page for each level. The second salvage listed its extents, 32 for each 4 MiB, and then marked it again leaf by leaf.

**Fix.** Reading and editing a mask stop at those pages, and the walk that gathers pages for the origin visits a repeated page once.

**Test.** The case of this name.
