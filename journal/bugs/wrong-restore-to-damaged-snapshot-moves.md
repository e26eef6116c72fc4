# A flock restored to a damaged snapshot could be moved

Found by the tester "recovery", a model.

**How it showed.** The move was handed over, and stalled. So did a copy of a new snapshot of a damaged state.

**Cause.** Damage was recorded by name, so a new state had none until the next survey.

**Fix.** The record also has the maps at fault, and `copy` and `move` refuse any state that has one. `status` still names it only
at the next survey, and so does the refusal of a disk that has been written to since.

**Test.** `damage::what_is_made_from_a_damaged_snapshot_cannot_be_sent`.

**Cost.** An optional field in the record of damage.

<!-- area: disks -->
