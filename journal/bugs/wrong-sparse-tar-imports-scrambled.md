# A sparse file in a POSIX tar imported scrambled

Found by the tester "clients", a model. A 16 MiB sparse disk imported as 131 kB of other bytes, if its path was long or the tar used sparse version 0.0.

**Cause.** Such members were recognised by `GNUSparseFile.` in their name, which GNU tar cuts off at 100 bytes, and version 0.0 never has.

**Fix.** They are recognised by their `GNU.sparse.` keys, and refused as those with short paths were. Nearby, an archive with a flat extent and an ISO but no descriptor imported the ISO. It is now refused for holding two disks. EnCase, WIM and Ceph export files are no longer taken for raw disks unasked.

**Test.** `an_archive_never_yields_other_bytes_than_its_disk` in `crates/image/tests/images.rs`. It fails without the fix.

**Not chosen.** Decoding the three sparse versions here. The `tar` crate reads only the GNU form.

**Cost.** None.

<!-- area: disks -->
