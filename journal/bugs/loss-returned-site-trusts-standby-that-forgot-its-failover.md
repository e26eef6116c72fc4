# A returned site trusted a standby that had forgotten its failover

The search of `restore_model.rs` found it, and the manual listed it as a limit. West failed east over, moved the flock to north, and was restored. East returned and ran the flock beside north.

**Cause.** A returning site asked only its partners.

**Fix.** It also asks each listed site that it was never paired with, through those that are. See [the gate](../one-gate.md).

**Test.** The case of this name.
