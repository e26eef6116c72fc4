# An update shrank a disk that its guest had lengthened

Found by a tester of the fixes, a model, from another's lead. `import --update` cut up to 511 bytes off a disk without `--discard`.

**Cause.** Since a guest may write the whole of a partial last sector, a disk can be longer than its stated size. The check compared with the stated size.

**Fix.** It compares with the disk's real length.

**Test.** `cases/storage/loss-update-drops-lengthened-last-sector.py`.

**Cost.** Importing the original image again over such a disk needs `--discard`.
