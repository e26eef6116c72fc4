# A newer backup ended a project's lock early

**Found by** a tester (a model) of the operator's tools. A lock that was set between the restores of an older and a newer backup lost the time between those backups.

**Cause.** A lock's times are readings of the lock clock, and the code assumed that a restore only sets that back.

**Fix.** A lock that the restored catalog lacks is put off by however much the clock is ahead of the reading at which it was granted. That covers late reports, and snapshots' own locks, which had only their date to save them.
Such a lock also keeps a snapshot that was a move's passing one in the backup.

**Rejected, unbuilt.** Setting the clock back to the grant. A node that returned with a year-old note would add a year to every lock.

**Cost.** A lock that is put off may last its whole length again.

**Tests.** The case of this name, and `a_projects_lock_lasts_its_length_whatever_the_backups_clock_reads`.
