# A restored site forgot its promise to a partner that it had paired with again

**Found by** the model that fixed [the same for a new partner](loss-restored-site-forgets-promise-to-newer-partner.md). No release has this bug.

**How it showed.** North's backup had west as unpaired. They were paired again, north was restored during a cut, and it took a flock along a new pairing. West failed that flock over.

**Cause.** The backup's records of the unpairing looked the same whether or not a pairing had followed.

**Fix.** The roster has the number of each site's latest pairing. If that is above the backup's, the site is marked `was_paired_since`, and the promise holds until it is paired again or given up.

**Test.** The case of this name.

**Cost.** The mark is also set if that later pairing had ended too, since the roster does not say so.
