# An evacuation made the emptied site the standby

**Found by** a tester (a model) of plans and protection.

**How it showed.** A flock moved to its standby, and was then evacuated to a third site. Its copies went to the site that was being switched off.

**Cause.** A rule named two sites, and either could be the home. A third home always replaced the first of them.

**Fix.** The transaction that takes or promotes a flock rewrites its rule, so that `from` is the home and `to` the standby.

**Test.** The case of this name.

**Cost.** A move to the standby changes the plan, so a flock that comes back is cut at once and not in its next interval.
