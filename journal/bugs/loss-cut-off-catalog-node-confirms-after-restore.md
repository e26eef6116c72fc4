# Lost voters that returned and could reach nobody confirmed changes

**Cause.** To them the site looked like one whose other nodes were down, and there the catalog served.

**Fix.** Storage nodes [vouch for each commit](../epochs.md). **Cost.** A site with too few of them only reads until `site recover --lost`.

**Test.** The case of this name, and `loss-cut-off-voters-of-a-close-restore-confirm`.
