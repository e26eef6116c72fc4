# A failover trusted pairings that it heard before a cut

A tester (a model) showed it while trying to break [the failover's rules](../failover-evidence.md), which had foreseen it.

**How it showed.** West was cut off from east and north. The operator paired those two, evacuated east to north, and then failed east over at west. West
took north for a site that could not have the flock.

**Cause.** West sees the same thing whether an unrelated north is down or has just been paired: nothing.

**Fix.** North refuses a move along a pairing that one of its partners has not heard of, if a third site may hold the flock. The design entry has the options that lost.

**Test.** The case of this name. It had required the evacuation to succeed during the cut, which no design can allow beside `failover-passes-over-unrelated-silent-site`
and a single writer. It now also accepts a refusal that names the next step, and then goes on to the same failover once north has reached west.

**Cost.** Such a move fails after 8 s, until that partner is back or is given up. A silent site that has a partner unknown to the standby must now answer.
