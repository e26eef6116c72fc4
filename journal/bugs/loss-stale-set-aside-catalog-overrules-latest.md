# An old file that was set aside replaced the latest catalog

Found by a tester, a model. All three voters had a passing read error, and one still had a file from an earlier one. The site went back to that file, and was healthy.
[Taking files back](loss-passing-read-error-discards-the-catalog.md) caused it.

**Cause.** A voter took the newest file that it could read, even with a newer one unread.

**Fix.** It stops at the first that it cannot read. The others also [abstain](loss-lagging-voter-overrules-set-aside-catalogs.md).

**Test.** The case of this name, and `most_voters_wait_for_their_newest_files_until_those_are_deleted`.

**Cost.** Going back to an older file takes deleting the newer.
