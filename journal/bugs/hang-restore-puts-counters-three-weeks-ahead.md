# A clock 30 s ahead left rebuilds overruled for three weeks

Found by a tester of the fixes, a model. [Accepting later backups](hang-backup-refused-after-restore-with-clock-ahead.md) caused it. One restore had a clock 30 s ahead, and
a second followed within that time. Well after it, `site init --backup` gave a site that served nothing.

**Cause.** A restore whose clock was behind the last went 20.8 days above it, however small the gap.

**Fix.** If a minute is enough, it waits until the clock is 2 s past the last restore, and takes its numbers from the clock.

**Not taken.** A step of the backup's age. Of two restores that do not know of each other, the later could then get the lower number, and the earlier would overrule it.

**Test.** The case of this name.

**Cost.** That wait. A gap of over a minute still costs three weeks, in which [a rebuild is overruled](hang-rebuilt-site-is-overruled-by-earlier-restore.md) until `site restore` is repeated.
