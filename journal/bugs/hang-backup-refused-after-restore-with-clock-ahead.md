# Backups could not be restored after a restore whose clock was ahead

Noted by the model that [let a restore follow such a one](hang-no-way-back-from-restore-with-clock-ahead.md), and shown by another. With a right clock, `site restore` said
that the clock was behind, and would have for 300 days.

**Cause.** The clock was compared with the backup's revision, which is as far ahead as its last restore was.

**Fix.** A backup says when it was taken. A clock that is past either that time or the revision is accepted, and the counters go above the backup's own last restore as they do above
one that the node remembers. The time can only lift a refusal, so a wrong one cannot make a backup useless.

**Test.** The case of this name, which also checks that a slow clock is still refused.

**Cost.** One more field in a backup, which 0.6.0 ignores. A backup without it is refused as before. While the counters are ahead of the clock, two restores that do not know of each other
are ordered by milliseconds, so their revisions differ only if the first averaged under 1,000 transactions a second until the second.
