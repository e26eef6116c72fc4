# A move after a restore let the schedule prune the lost work

Found by a tester, a model. The restored flock was moved to its standby, whose schedule then pruned the only copies of the
work that the restore had lost. Nobody had run `gc`.

**Cause.** The plan said only that earlier terms were spared. Any home that was not itself restored cleared that.

**Fix.** The plan names each restored site, with the flock's first term after its restore. The home asks that site every
5 s whether `gc` has been run, and drops the name only then. A flock that had no schedule at the restore had been given no
such mark at all, so one that was set later pruned too. It gets the mark now.

**Test.** `cases/moves/loss-move-after-restore-prunes-lost-work.py`, which also checks that pruning goes on after `gc`, and
`a_schedule_that_is_set_only_after_a_restore_spares_the_earlier_snapshots_too` in `crates/flock/src/protect/tests.rs`.

**Cost.** If the restored site is lost before its `gc`, the snapshots from before the restore stay until `rm`.
