# A restored site with a node down waited for others' holes

A tester (a model) found it while trying to break [another fix](loss-restored-site-sweeps-what-fills-holes-that-it-passed-on.md).

**How it showed.** Its `confirm` job stalled, and nothing was collected.

**Cause.** It wanted proof that it lacked the origin of each of its partner's holes, which a silent node denies.

**Fix.** After the operator's first `gc`, it is enough that the nodes which answer would have had a copy.

**Test.** The case of this name.
