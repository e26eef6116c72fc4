# An evacuation was done while holes still needed the site

Found by a tester (a model) of plans and protection. The site was switched off on that word, and the salvaged flock lacked nearly all of its disk.

**Cause.** The plan waited only for open jobs.

**Fix.** It also waits for each [need](../needs.md) of its flocks, and for the jobs that stand in for lost ones. It does not wait for holes that this site cannot fill either.

**Test.** `cases/moves/wrong-evacuation-is-done-while-holes-need-the-site.py`.

**Cost.** An evacuation waits for a destination that is down, until that returns or is given up.
