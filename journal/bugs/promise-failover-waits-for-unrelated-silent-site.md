# A failover waited again and again for an unrelated site

A tester (a model) found it while trying to break [the failover's rules](../failover-evidence.md).

**How it showed.** 400 flocks took 34 s, against 3 s, while a site that could not have them had lost its catalog.

**Cause.** The wait was skipped only for a cut link, and that site's link node still answered probes.

**Fix.** A site that need not answer and has failed to is passed over for a minute. The same run took 10 s.

Since [the list of sites](../list-of-sites.md), no silent site is passed over. One that has just been silent for 8 s gets 2 s from later batches, so the case demands a quick refusal, and a quick failover once the site is given up.

**Test.** The case of this name.

**Cost.** None.
