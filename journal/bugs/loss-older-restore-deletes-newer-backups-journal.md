# Restoring one backup deleted a newer one's journal

Found by the leads tester, a model. The operator tried an older backup first, ran no `gc`, and then found flushed writes
missing from the newer one.

**Cause.** The janitor deleted the segments that the catalog did not list, and a fold deleted those that it did.

**Fix.** A restore records a reprieve, which the first cycle ends. Until then the janitor deletes nothing, and a fold
leaves a backup's segments to the janitor.

**Test.** `cases/catalog/loss-older-restore-deletes-newer-backups-journal.py`, and the model of a restored journal.

**Cost.** Those segments keep their space until `gc`.
