# A failover took a flock whose first copy had come unheard

**Found by** a model that read [the promise about each flock](../failover-evidence.md#a-promise-about-each-flock). No release has this bug.

**How it showed.** West fetched a first copy while east could not hear its reports, and was then cut off. East moved the flock to north along a new pairing, and west failed it over.

**Cause.** A source counted a site as a holder only on its report. The holder relied on the promise as soon as it had the copy.

**Fix.** The transaction that writes a job's letter first notes the destination in the flock's `offered_to`. Cargoes name those sites as holders, and their destinations note them in turn, so a later home knows too.

**Options that lost, unbuilt.** Adding the site to `readers` would make a refused copy hold up failovers at other sites. Having the standby wait for a receipt would do so after every such cut.

**Test.** The case of this name, with one flock that goes straight to north and one that goes through a second home.

**Cost.** One more write of the flock for each site that it first goes to. A site whose copy was refused or cancelled counts as a holder too, so while it is silent it can hold up a move along a new pairing.
