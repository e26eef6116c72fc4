# After a restore, a sound snapshot counts as damaged

Found by the checker, restoring a backup that was made under load. `verify` said that a snapshot which nobody had deleted
lacked the boot profiles of all its disks. `status` then named it, with the advice to remove it.

**Cause.** Whatever reads, sends or boots a snapshot gives it the profiles of the flock's present disks. The backup's had been
replaced and collected since, and [no lost profile is dropped](promise-restore-drops-intact-boot-profiles.md) before the first `gc`.

**Fix.** Between a restore and that `gc`, a snapshot keeps to its own profiles.

**Test.** The case of this name.

**Cost.** One more catalog read for those commands, and older hints for boots in that time.
