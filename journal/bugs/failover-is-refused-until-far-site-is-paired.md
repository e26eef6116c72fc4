# A failover is refused for a site that it cannot ask, and says how to go on

This replaces `promise-failover-waits-for-unrelated-site-with-own-partner`. That was the price of [closing a loss](loss-failover-trusts-pairings-heard-before-a-cut.md), and 0.9.0 had removed it by passing pairings on and reasoning about them. [The list of sites](../list-of-sites.md) withdrew that promise. The way out must work while east is lost.

**Test.** The case of this name.
