# Restoring one backup deleted a journal that a newer one lists too

Found by a tester, a model. A guest was writing at two backups. After a restore of the older and then of the newer, with no `gc`, its disk lacked all of that journal's flushed writes.

**Cause.** [The earlier fix](loss-older-restore-deletes-newer-backups-journal.md) spared a backup's segments in `Chain::dropped_from`. A fence, which every restore makes, deleted them without asking that.

**Fix.** It asks, as every other place that drops a listed segment does. The journal's `restore_model.rs` already had it so.

**Test.** The case of this name.

**Cost.** Those segments keep their space until `gc`.
