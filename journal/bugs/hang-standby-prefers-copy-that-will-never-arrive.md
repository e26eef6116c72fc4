# A standby chose a snapshot that could never arrive

Found by the `newcomer` tester, a model.

**How it showed.** With the home lost during a copy, `export` and `verify` told the user to wait for that copy, and a clone's reads hung, although a complete snapshot was there.

**Cause.** `Flock::state` took the newest snapshot, whole or not.

**Fix.** It takes the newest complete one. A clone still starts from a newer arriving one, but only if its source answers a letter. Otherwise it is refused, and the error names the complete one. The job's `stalled` flag was not used, because it is set seconds after the source is lost.

**Test.** `a_standby_whose_source_is_lost_gives_its_complete_snapshot` in `crates/flock/src/transfer/answer_tests.rs`.

**Cost.** One round trip of the link for an unnamed clone of an arriving snapshot, where a complete one exists too. Not measured.

<!-- area: moves -->
