# Damage to a journal's last entry passed for a tear

Found by the tester `history`, a model. After a power cut and damage to every copy of the last flushed entry, the disk
came back older, with no error.

**Cause.** The mark that tells damage from a tear was written after each sync, and became durable only with the next.

**Fix.** The mark is synced before the flush is answered. It cannot share the entries' sync: a cut in the middle could
keep the mark and tear an entry, which would then pass for damage.

**Test.** The case of this name. It used to put an older header back by hand, which no fix could pass, and now cuts the
power of three ext4 file systems.

**Cost.** A second sync for each flush. Its time is not measured.
