# No restore could follow one made with a clock far ahead

Found by a tester, a model. The next restore, with a right clock, left a voter that was behind its own mark, and a site whose `gc` was refused. 0.6.0 has the second.

**Cause.** A restore took its numbers from the clock alone.

**Fix.** If the clock is behind the last restore that the node knows of, the numbers start above that one, by the time in milliseconds.

**Failed attempt.** Refusing such a restore, and having the operator delete what the nodes remember. Marks and stamps hold the numbers too.

**Test.** The case of this name.

**Cost.** The site's numbers stay ahead of the clock, so backups taken since needed [another fix](hang-backup-refused-after-restore-with-clock-ahead.md).
