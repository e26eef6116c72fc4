# A clone of a damaged snapshot was not listed

Found by the tester "storage", a model.

**How it showed.** With the original deleted, `status` named nothing, and the clone could be moved.

**Cause.** Flocks were surveyed only after a new loss, or if they were listed already.

**Fix.** A clone inherits the damage in the transaction that makes it. While any damage is listed, flocks that are new since the
last look are surveyed too, before any record is dropped.

**Test.** `damage::a_clone_of_damage_is_named_and_a_fresh_import_mends_an_update`.

**Cost.** While damage lasts, each new flock is surveyed once.

<!-- area: disks -->
