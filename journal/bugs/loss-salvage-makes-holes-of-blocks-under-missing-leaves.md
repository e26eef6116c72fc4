# A salvage made holes of blocks under leaves that never came

**Found by** a model that looked for the rest of [this kind](loss-salvage-makes-holes-of-blocks-under-missing-patch.md). A leaf that had not crossed cost its 4 MiB, for 60 KiB that had changed.

**Fix.** The same. [Many changed pages](../maps-before-a-hand-over.md) cross before the guests stop.

**Test.** The case of this name takes both ways. The property `the_changed_pages_and_the_earlier_map_make_the_whole_map` checks which pages are sent.
