# A stopped `--disks-only` flock was booted after a move

Found by the `moves` tester, a model.

**How it showed.** After `stop` and `move`, the destination started the disks in a QEMU of its own.

**Cause.** `stop` forgot how the flock had been launched.

**Fix.** The flock's record remembers it, and `move` and its dry run go by that.

**Test.** `a_stopped_flock_moves_as_it_was_last_launched` in `crates/flock/src/transfer/outgoing.rs`.

**Cost.** An optional field. A flock that an earlier release stopped is not known to have been served only.

<!-- area: guests -->
