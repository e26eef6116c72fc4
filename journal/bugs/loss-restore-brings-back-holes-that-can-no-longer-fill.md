# A restore brought back holes that could no longer fill

A tester (a model) found it by crossing salvage with backups.

**How it showed.** A site was backed up while a snapshot had holes. They filled, and the site collected. After a restore of that backup the snapshot was damaged, though nobody had deleted it.

**Cause.** A backup counts on a listed snapshot's roots staying pinned. Filling a hole replaces a root, and so does the arrival of a fuller copy. The mask and the origin of the old one were then collected.

**Fix.** `Flock::keep_former_roots` pins what either replaces, until the snapshot is deleted. After the restore the holes fill again, from what a paired site still has.

**Rejected.** An ordinary pin would stop all collection if one of its pages were lost, while `status` named nothing. So these are walked last, and an absent page is passed over.
Keeping only the first root would miss a backup made half way.

**Cost.** One small record, and a few pages, for each 128 MiB of a snapshot that fills. If the source has deleted its snapshot since, the restored holes stay, as the filling was recorded after the backup.

**Test.** The case of this name.
