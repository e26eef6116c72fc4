# A template gives every project what was erased from it

**Found by** a tester (a model). Another project exported its flock through the API, and read two keys that had been zeroed and discarded.

**Cause.** The template shared the snapshot's map, which still names chunks that are overwritten in part or lie under patches.

**Fix.** Publishing merges the patches, and gives each part of a chunk a chunk of its own. [The design](../scrubbing-templates.md) has the options.

**Cost.** Publishing reads and stores those parts, where it was one transaction.

**Test.** The case of this name, and `tree`'s `only_the_blocks_that_the_disk_shows_can_be_reached`.
