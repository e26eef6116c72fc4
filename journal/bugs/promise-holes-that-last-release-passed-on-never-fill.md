# Holes that 0.8.0 had passed on never filled through the site between

A tester (a model) found it.

**How it showed.** West salvaged a flock from east and moved it to north, under 0.8.0. After the upgrade west filled its own holes and collected. North, which was paired only with west, kept its holes.

**Cause.** A site keeps a stand-in for the holes that it sends, but 0.8.0 recorded no such need. The pages that filling had fetched were pinned by nothing.

**Fix.** Before it fills anything, a link node opens a need for each site that holds a snapshot with holes from 0.8.0, apart from the site that made the snapshot. It ends as any other does.

**Left.** If the snapshot that was sent has been deleted at the site between, nothing says who has it.

**Test.** The case of this name.
