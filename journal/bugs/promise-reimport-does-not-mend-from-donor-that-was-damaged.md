# Importing again did not mend an update, if a plain import of the image was damaged too

Found by a tester, a model. The new import mended the plain flock, and the updated one stayed damaged.

**Cause.** Mending tries each other disk once as a source of lost chunks. It counted a try that failed because that disk lacked chunks
itself, and the new import had the very same root.

**Fix.** A try counts only if no chunk that it read was absent, in that disk or in the damaged map.

**Test.** The case of this name. **Cost.** Such a disk is tried again in each round of mending, while the damage stays.
