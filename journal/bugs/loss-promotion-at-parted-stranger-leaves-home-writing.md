# A promotion at a parted stranger left the home writing

I found it while fixing [a needless wait](hang-restarted-site-waits-for-site-that-no-pairing-leads-to.md). It is the manual's old limit of a home that returns with no partner in common.

**Cause.** `promote --force` was refused for a home that this site had itself unpaired, but not for one that other sites' unpairings had cut off.

**Fix.** It asks for up to 2 s whether any pairings lead to a home that is no partner, and is refused if all say no.

**Test.** The case of this name.
