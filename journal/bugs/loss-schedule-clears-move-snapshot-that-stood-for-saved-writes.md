# A schedule cleared a move's snapshot that stood for saved writes

A tester (a model) found it while trying to break the clearing of moves' snapshots, which caused it.

**How it showed.** `import --update` saved nothing, since a `move-…` snapshot held the writes. A schedule under a snug quota then cleared that at both sites.

**Cause.** `holding` still took a move's snapshot for one that nothing deletes.

**Fix.** A command or copy that relies on such a snapshot marks it, and it is then never cleared here. Making `holding` pass over them all lost: a restored flock's disks that equal its move's snapshot would then have counted as mixed.

**Test.** The case of this name.

**Cost.** Such a snapshot keeps its place in the quota until `rm` or `prune`.
