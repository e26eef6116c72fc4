# A failover at a restored standby said nothing of newer flocks

A tester (a model) found it. The dry run was ready and the failover done, with no word of a flock that was made after the standby's backup.

**Cause.** A restore kept the lost site's list of flocks as current.

**Fix.** The same as for [a standby that was ready by its backup's list](wrong-restored-standby-is-ready-by-its-backups-list.md): the list is doubtful until that site has sent it again, and the plan says `unlisted`.

**Test.** The case of this name.
