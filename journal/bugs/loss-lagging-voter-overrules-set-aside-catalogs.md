# A lagging voter overruled two whose files gave a passing read error

Found by a tester, a model. The site came back healthy without a confirmed flock, which two intact files had.
[Setting unreadable files aside](crash-unreadable-sector-keeps-node-down.md) caused it.

**Cause.** Such a voter rejoined as if its disk were lost for good, and voted for the best log that was left.

**Fix.** It abstains while most voters are empty or silent (`Gate::judge`). The rule only adds waits, so the recovery model was not extended.

**What lost.** Having it answer no poll until it has caught up. After a site's restart each of three voters needs both others' answers, so one bad sector would stop the site.

**Test.** The case of this name, and `most_voters_wait_for_their_newest_files_until_those_are_deleted`.

**Cost.** If most voters' files never read again, an operator must delete them. The log says so.
