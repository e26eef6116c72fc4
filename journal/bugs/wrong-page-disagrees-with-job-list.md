# The page disagrees with `job ls` after a failover

A tester, a model, saw that Problems named stalled `promote` jobs which the table lacked. A failed plan had "100%", a failover that sent nothing
counted as arrived and saved, and a search for `default/flock7` found nothing. By reading, only `job show` knew that a plan was stalled.

**Cause.** The page chose jobs by whether they have a destination, and took each for a transfer. Lists showed a plan's stored progress, which changes only when a flock ends.

**Fix.** See [the design](../totals-of-jobs.md). The search always has the project.

**Test.** The case of this name, and the page's own test of searching.
