# A waiting snapshot was cut again later

Found by a tester (a model) of the link. After its runner died, or a salvage, it succeeded with writes made long after it was asked for.

**Cause.** Nothing was recorded until the blocks under the guest's single sectors had arrived, so a new start cut again.

**Fix.** The snapshot is [listed at once, with those writes beside it](../open-cuts.md).

**Test.** `cases/moves/wrong-waiting-snapshot-is-cut-again-later.py`, and `cases/storage/promise-waiting-snapshots-keep-their-own-sectors.py`.

**Cost.** One more read when a transfer commits. Until those blocks come, a clone or a restore of that snapshot is refused.
