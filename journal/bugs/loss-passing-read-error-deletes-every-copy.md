# A passing read error deleted every copy

Found by the tester "record", a model. For four seconds, reads of packs gave EIO on three nodes. The client tried each owner in turn, and each dropped its good copy.

**Cause.** The store took EIO for bytes that are gone, and logged the deletion at once. Scrubbing did the same to whole packs.

**Fix.** Such a copy stays in the index and is only set aside in memory. It is reported for repair, and counts as absent until it reads again or a write brings its bytes. Its pack is not deleted until then. A missing pack counts as gone only if its folder is there.

**Test.** `a_copy_that_gives_io_errors_is_kept_until_it_is_replaced` in `crates/store/tests/store/damage.rs`, and `cases/moves/loss-passing-read-error-deletes-every-copy.py`, which fails on 0.6.0.

**Not chosen.** Returning the error. A real bad sector would then never be repaired, and the node would go on vouching for its copy.

**Cost.** Up to 65,536 fingerprints of memory for each disk. Not covered: records that give EIO while a starting node replays its log are still left out of its index.
