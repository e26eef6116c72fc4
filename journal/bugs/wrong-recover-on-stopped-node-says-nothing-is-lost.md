# `site recover` on a stopped node said that nothing was lost

**Found by** a tester (a model) of the operator's tools. It reported `lost_nothing: true` on a lagging voter, while the only other survivor was off and had an empty disk.

**Cause.** The plan hopes that silent voters hold everything. A running node tests that by committing, and a stopped one reported the hope.

**Fix.** On a stopped node the voters that answered must prove it, by `holds_every_commit`. Otherwise the command names those to start, and changes nothing.

**Cost.** The other survivors must run first, as the manual always said.

**Test.** The case of this name.
