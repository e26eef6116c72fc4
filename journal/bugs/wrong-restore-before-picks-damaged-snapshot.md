# `restore --before` chose a damaged snapshot

**Found by** a tester (a model) of public reports and outside assumptions.

**How it showed.** It restored one that `status` called damaged, and said nothing.

**Cause.** It looked only at dates.

**Fix.** It takes a sound one, and names the others in `passed_over`. See [sound snapshots](../sound-snapshots.md).

**Test.** `cases/disks/wrong-restore-before-picks-damaged-snapshot.py`.

**Cost.** None measured.
