# Nodes took an earlier site's restore into a site that was founded again

Found by a tester, a model. Storage nodes that had followed a restored catalog joined a new site, and never repaired or deleted a journal segment there. No release has it.

**Cause.** `restored.json` outlived the site, so the new catalog passed for one from before the restore.

**Fix.** A node that joins under another authority forgets the restore, with the other facts of its earlier site.

**Test.** The case of this name.

**Cost.** None.
