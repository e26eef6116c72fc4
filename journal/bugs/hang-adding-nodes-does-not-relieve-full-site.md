# Adding nodes did not relieve a full site

Found by the tester "storage", a model.

**How it showed.** The new nodes got their partitions, and no old node deleted anything.

**Cause.** A partition was deleted only once its owners had all of it, and full nodes each lack a few of the others' chunks.

**Fix.** If an offer fails, the node asks the holders which chunks they lack, and deletes the rest one by one. That is the model's
hand-over, and needs no room anywhere. Letting repair use the slack was rejected, since a node can lack more than that.

**Test.** `a_stray_goes_once_its_owners_have_it_although_they_have_no_room_for_others` in `crates/site/src/tests/faults.rs`.

**Cost.** A new call, `site.offer-stamps.v1`.

<!-- area: storage -->
