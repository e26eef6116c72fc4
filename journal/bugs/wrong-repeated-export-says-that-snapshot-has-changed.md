# A repeated export says that its snapshot has changed

A tester, a model, repeated `export --request-id` after the guest had only read, and was told that the flock had changed.

**Cause.** The receipt's digest covered the boot profiles, which a snapshot borrows from the present disks.

**Fix.** The digest leaves them out. One from 0.8.0 is still compared as it was made.

**Test.** The case of this name.
