# A restored standby never heard that a flock had gone further

**Found by** a tester (a model) of restores. It is a companion of [this bug](loss-restored-standby-forgets-that-it-passed-flock-on.md), which has the cause and the fix.
Here both partners have deleted their copies, so their recaps say nothing however long the standby waits.

**Test.** The case of this name.
