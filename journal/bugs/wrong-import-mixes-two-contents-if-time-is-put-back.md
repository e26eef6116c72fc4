# An import mixes two contents if the writer puts the modification time back

**Found by** reading the limits. It was a line in the limits, with no case.

**Cause.** Only the modification time was compared, since libvirt changes the owner, and so the change time, of a shared base.

**Fix.** Every import keeps a digest of each span. A file whose change time has moved is read again, and must agree. A packed file fails the import then.

**Cost.** One xxh3 pass over all data, which was not timed.

**Test.** The case of this name.
