# A failover is refused for any silent site, and says how to go on

Up to 0.9.0 a failover passed over a silent site that the lost one could not have reached, and `failover-passes-over-unrelated-silent-site` demanded that. The inference behind it made second writers, so [the list of sites](../list-of-sites.md) withdrew the promise.

**Test.** The case of this name.
