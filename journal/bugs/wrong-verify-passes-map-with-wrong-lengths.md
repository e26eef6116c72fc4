# `verify` passed a map that could not be read

Left over from `wrong-import-commits-unreadable-map`, which a tester, a model, found.

**Cause.** Earlier releases took in maps that give a wrong length for a chunk, and `verify` compared only hashes.

**Fix.** The node that hashes a copy also compares its length with the map's. A chunk that fails only that keeps its count of copies,
and its disk is named as damaged.

**Test.** `flock_commands::verify_refuses_a_map_that_gives_a_wrong_length_for_a_good_chunk`.

**Cost.** A new kind of question, which is asked only once every storage node runs 0.7.0.

<!-- area: storage -->
