# A second restore overstated what a standby had heard

**Found by** a tester (a model), by reading. No release has this bug.

**How it showed.** North was restored from an old backup, paired with west, and restored from a newer one. Only that knew of a pairing further off, by which north then took a flock that west failed over.

**Cause.** A restore assumed that whatever the site had said since the backup held all that the backup knows. An earlier restore to an older one breaks that.

**Fix.** If any node knows of a later epoch than the backup's, the site assumes that it has told its partners nothing.

**Option that lost, unbuilt.** Assuming so after every restore would refuse moves along old pairings whenever a holder is down.

**Test.** The case of this name.

**Cost.** After such a restore, which includes one backup restored twice, a flock is refused while a partner that has held it has not answered since.
An earlier restore that only lost nodes knew of goes unnoticed, as [elsewhere](loss-old-catalog-confirms-if-only-lost-nodes-knew-its-members.md).
