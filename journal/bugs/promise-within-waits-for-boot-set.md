# `--within` waited for the boot set past its deadline

Found by the `moves` tester, a model.

**How it showed.** `move --within 10s` on a slow link started the guests after 44 s.

**Cause.** Once late, the move fell back on a plain move's rule, which waits for the boot set.

**Fix.** Once late, it waits only for the destination's check for room. The deadline still does not override `job limits --moves`, or the wait for a flock that is itself arriving.

**Test.** `a_move_whose_deadline_has_come_does_not_wait_for_its_boot_set` in `crates/flock/src/transfer/outgoing.rs`.

**Cost.** Those guests boot while their boot set crosses.

<!-- area: guests -->
