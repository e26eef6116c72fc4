# A copy with holes counted as protection

**Found by** a tester (a model) of the link.

**How it showed.** After a salvage, a standby reported a copy that was 99% holes as three seconds old, and `promote` took it.

**Cause.** Neither looked at `missing_bytes`.

**Fix.** Both ask `Flock::graded`. See [sound snapshots](../sound-snapshots.md).

**Test.** `cases/homes/wrong-standby-counts-copy-with-holes-as-protection.py`.

**Cost.** A salvaged flock counts as unprotected until its holes are closed.
