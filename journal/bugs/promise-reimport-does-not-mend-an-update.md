# Importing again did not mend an update

Found by the tester "storage", a model.

**How it showed.** The lost chunk held one changed block, and no fresh import stores that chunk.

**Cause.** An update cuts changed runs apart, and nothing made a chunk from equal bytes.

**Fix.** The mender reads each lost chunk's place from disks of the same size in the flocks' newest snapshots, and stores the
bytes if they have its fingerprint. A lost page of an update's map, and a chunk that was since partly overwritten, cannot be made
this way.

**Test.** `damage::a_clone_of_damage_is_named_and_a_fresh_import_mends_an_update`.

**Cost.** While damage lasts, up to 16 reads from each such disk, once.

<!-- area: disks -->
