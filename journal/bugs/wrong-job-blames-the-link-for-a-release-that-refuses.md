# A job blamed the link when the other site's release refused its requests

Found by a tester, a model, with [the stall itself](hang-upgrade-stalls-arriving-flock.md), which is open.

**Cause.** Every failed request for data was reported as a link that is down.

**Fix.** A refusal now says to upgrade both sites' link nodes.

**Test.** The case of this name. With the source on 0.5.0, all 40 looks at the job gave that cause. With 0.6.0 at the destination, all 40 blamed the link. **Cost.** None.

**A second cause.** On a busy machine, 1 look of 40 said only that a stream broke. One refused request breaks the stream for those beside it, and any of them may be the one that is reported.
While a node refuses requests, a broken stream now gives that as its cause. Only the case covers this, and it rarely meets the race.

<!-- area: moves -->
