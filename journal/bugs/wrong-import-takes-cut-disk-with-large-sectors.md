# A cut disk with large sectors was imported

**Found by** a tester (a model).

**Cause.** An MBR's sectors were always taken for 512 bytes.

**Fix.** They have the disk's stated `sector_size`, also in a backing file.

**Test.** The case of this name.
