# `restore --before` chose a fenced home's snapshot

**Found by** a tester (a model) of plans and protection.

**How it showed.** After a failback it put back what the overruled site had written during the outage.

**Cause.** Nothing recorded which snapshot a promotion had gone on from.

**Fix.** A promotion records a `Fork`, which bulletins carry. What it left out is passed over for any later time. See [sound snapshots](../sound-snapshots.md).

**Test.** `cases/homes/wrong-restore-before-takes-fenced-homes-snapshot.py`.

**Cost.** None measured.
