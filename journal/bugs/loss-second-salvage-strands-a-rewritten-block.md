# A disk that was salvaged twice could keep a hole for good

A random case of the property test `writes_around_a_second_salvage_keep_no_hole_from_being_filled` found it.

**Cause.** Where the first salvage's mask never arrives, the second makes a hole over data that is present, and may have been written at this site. The origin named that data's chunk.
A later write to part of the block replaced the chunk, and no site had it any more. The block's other bytes then read as errors, even with both sources back.

**Fix.** The salvaged map keeps such bytes in place under the hole, and a fold carries them through a write. The origin now lists where, and filling takes them from there.
Copying the chunks into the origin was not built, since nothing bounds their size.

**Test.** `a_write_under_a_mask_that_never_came_outlasts_another_to_its_block` is the shrunk case.

<!-- area: moves -->
