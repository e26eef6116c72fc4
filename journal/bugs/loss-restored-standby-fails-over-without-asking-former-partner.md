# A restored standby failed over without asking a site that it had unpaired

**Found by** a tester (a model) of restores. It is a companion of [this bug](loss-restored-standby-fails-over-without-asking-newer-partner.md), which has the cause and the fix.
Here the standby had itself moved the flock to that site, and unpaired it after the backup.

**Test.** The case of this name.
