# An import from an NBD server mixed two instants

**Found by** a tester (a model).

**Cause.** NBD does not tell of other writers.

**Fix.** The disk is read twice. See [One instant of the named files](../imports-are-one-instant.md).

**Test.** The case of this name.
