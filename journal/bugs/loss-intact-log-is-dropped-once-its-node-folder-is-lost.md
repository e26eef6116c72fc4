# An intact log was dropped once its node's folder was lost

**Found by** a tester (a model) of the operator's tools. `site init --backup` said to run `site recover`, which said that the folder held no node. Only `--force` was left.

**Cause.** `site recover` took the node's settings and key from its folder, though the log has its record and the site's authority.

**Fix.** `site recover --data` makes the folder again from the log, so no backup is needed. It saves the folder before it judges the other voters, so that several such nodes can each be started to answer for their logs.
It refuses if the others can go on alone, since a new key takes a new epoch and that stops every flock. `site init --backup` goes on from a newer log in its own data folder.

**Left.** A new folder cannot show that the disk is the latest, so flocks wait for `promote --force` if no node kept its folder.

**Tests.** The case of this name, and `loss-voters-without-folders-need-a-backup`.
