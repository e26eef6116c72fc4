# The first launch of an old template loses it to earlier backups

**Found by** a tester (a model), in the review of that fix. After a launch, a collection and a restore, the template lacked chunks.

**Cause.** Scrubbing it replaced its pin, and earlier backups name the old roots.

**Fix.** The template keeps those roots pinned, and they are checked and mended with its own. No flock gets them.

**Cost.** The overwritten blocks stay stored until the template is removed.

**Test.** The case of this name.
