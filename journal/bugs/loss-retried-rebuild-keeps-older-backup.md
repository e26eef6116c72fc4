# A second `site init --backup` kept the records of the first try's older backup

**Found by** two testers (models): one read it, and one showed it.

**How it showed.** The first try failed at its last write. The second, with a newer backup, said `kept_log`, and the site lacked a flock that this backup had.

**Cause.** Our fix for dropped logs took any log with a higher revision for a newer one. A restored log counts on from above every backup.

**Fix.** Each restore records the revisions that it passes over. A log is kept only if the backup is not among those. Otherwise each may have what the other lacks, and the command asks for `site recover` or `--force`.

**Test.** The case of this name.

**Cost.** One record, which grows by two numbers a restore. Restores that 0.8.0 made left none.
