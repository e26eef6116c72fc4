# A restored site forgot its promise to a partner that was newer than the backup

**Found by** a tester (a model) of failovers.

**How it showed.** North was restored during a cut, and took a flock along a new pairing. West still ruled north out, and failed the flock over.

**Cause.** North kept its promise only to sites that were paired now.

**Fix.** It also keeps it to those that its nodes remember, until they are paired again or given up.

**Test.** The case of this name.

A partner that the backup has as unpaired, and that was paired again afterwards, took [another fix](loss-restored-site-forgets-promise-to-partner-paired-again.md).
