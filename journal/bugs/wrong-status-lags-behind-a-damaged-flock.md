# `status` lags behind a damaged flock by minutes

Found by the checker, restoring a backup that was made under load. A `salvaged-…` snapshot of a damaged state was not named,
with nothing said to be unchecked. In another run a flock had been restored to a sound snapshot, and its copies were still
refused as damaged over two minutes later.

**Cause.** Damage is looked at again after ten times as long as the last look took, for up to ten minutes. With several
damaged flocks a look takes tens of seconds, and no command ended the rest. In two runs the look itself did not end: a fetch
from the other site made no headway and never called itself stalled. What it waited for was not found.

**Fix.** The record of a damaged state has the newest snapshot at that time. While there is a newer one, `status` says that
snapshots are being checked. A loop of its own then looks at that flock within seconds, as it does when anything damaged is deleted.
A fetch is given up after 15 s without headway, and its chunks are asked for by name.

| Option | Why not |
|---|---|
| Name every new snapshot of a damaged flock | One that follows a `restore` is sound, and `status` advises removing what it names |
| End the rest early | Built first. It did nothing while a look was under way |
| Record a new loss at such a snapshot | It voids every seal, and the hold of the transaction that records it |

**Test.** `a_new_snapshot_of_a_damaged_state_never_passes_for_sound`, in `crates/flockshift/tests/cluster/damage.rs`. Only the checker's restores meet the fetch that stands still.

**Cost.** `status` lists the damage twice, and reads each damaged flock's record. So does one link node, every 2 s or more while there is damage,
and that loop makes a survey of its own after each loss.

<!-- area: storage -->
