# An import missed writes to a backing file

**Found by** a tester (a model).

**Cause.** Only the top layer's modification time was compared.

**Fix.** Every file of every layer is compared after each read, and once more after the last disk. See [One instant of the named files](../imports-are-one-instant.md).

**Test.** The case of this name.
