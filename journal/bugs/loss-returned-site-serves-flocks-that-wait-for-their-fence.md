# A returned site served flocks that were waiting for their fence

A model found it while reading why a site's return is slow.

**Cause.** Hosts hold back what they find at their start until the partners have answered. By then each flock that was taken has a `fence` job, but those run 16 at a time, and the hosts served the others meanwhile. East confirmed writes to 13 of 80 flocks that ran at west. Every earlier case had one flock or a few.

**Fix.** At a site that has yet to hear from its partners, the transaction that learns of the later term also withdraws the flock's launches.

**Test.** The case of this name.
