# A lost boot profile kept a flock from moving

Found by the tester "crashes", a model.

**How it showed.** `copy` and `move` refused a flock whose disks were whole, and nothing mended it.

**Cause.** A profile counted as data, and a boot waited for the old one before it stored a new one.

**Fix.** The survey takes lost profiles out of snapshots and disks, and a boot treats one as absent.

**Test.** `cases/guests/hang-lost-boot-profile-blocks-moves-for-good.py`.

**Cost.** The next boot of that disk is not fetched ahead.
