# The export of a VM with many added disks did not import again

Found by a tester, a model. A VM with 8 network cards was given 22 disks by `disk add`, and its export was refused for needing over 29 PCI slots.

**Cause.** Added disks sit on a bridge, and an import put all on the root bus.

**Fix.** An import puts the last disks on the bridge if they do not fit. Every VM that was accepted before is laid out as before.

**Not chosen.** A key for it in the flock file. Exports that exist lack it, and a file within the manual's limits should import.

**Test.** The case of this name. **Cost.** None.
