# An import of a device in use mixed two instants

**Found by** a tester (a model).

**Cause.** A device has no modification time that tells of writes.

**Fix.** A claimed device is refused, and any other is read twice. See [One instant of the named files](../imports-are-one-instant.md).

**Test.** The case of this name.
