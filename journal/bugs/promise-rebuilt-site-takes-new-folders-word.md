# A rebuilt site took a new folder's word on its pairings

Found by a tester, a model, in [the fix for one-node sites](promise-site-rebuilt-from-old-backup-gives-two-writers.md). A flock that had moved away was launched once a new machine joined
under an old name, or the backup was restored a second time.

**Cause.** That fix went by nodes' names, and by which command had made the restore.

**Fix.** A restore lists the backup's nodes, without its own if that has another key. A name leaves the list when another key takes it before it has reported, and flocks wait for one that is on it.
A backup that is taken during that wait keeps the list, which no test covers.

**Test.** The case of this name, also with `HOW=twice`.

**Cost.** A site all of whose nodes were replaced since the backup now takes `promote --force` after `site restore` too.
