# A refused move showed as running for good after its destination's restore

Found by a tester, a model. The backup was from after the refusal of a hand-over, and before the source had started the flock again. `job ls` said `running`, and `job cancel` that the job had ended.

**Cause.** Such a job shows as ended once its source has parted. The source says so once, and the restore lost that.

**Fix.** After a restore the destination asks the source, with the new call `flock.parted.v1`, until it has parted. Tidying asks too, every 15 minutes, in case it was the source that was restored.

**Test.** The case of this name. It has no restored source.

**Limit.** A source that runs 0.6.0 cannot answer until it is upgraded. By the code, any other ended job whose parting a restore has lost shows rightly, but its record is never pruned.
