# A customer's image could pull in a file of the operator's

**Found by** a tester (a model).

**Cause.** Only an image from an archive was kept to its own files.

**Fix.** Every image is kept to its folder and to what the flock file lists. See [One instant of the named files](../imports-are-one-instant.md).

**Test.** The case of this name.
