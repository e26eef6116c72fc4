# A nearly full site kept deleted space

Found by the tester "storage", a model.

**How it showed.** `gc` freed a sixth of each pack, and copies were still refused.

**Cause.** Packs under a quarter dead were rewritten only in the last 128 KiB of a disk.

**Fix.** The sixteenth applies once dead bytes are over a quarter of the free room.

**Test.** `a_store_that_is_short_of_room_gives_back_a_sixth_of_each_pack` in `crates/store/tests/store/collection.rs`.

**Cost.** More rewriting on disks that are over about half full. Not measured.

<!-- area: storage -->
