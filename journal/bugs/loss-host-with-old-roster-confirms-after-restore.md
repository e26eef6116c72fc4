# A host with an old roster confirmed flushes after a restore

**Found by** a tester (a model) of the operator's tools. A host was cut off with two storage nodes of three, four more joined, and the site was restored. The host went on confirming.

**Cause.** The host renewed its lease by the roster that it last saw, and the restore fenced only the newest. The epoch model had no host.

**Fix and cost.** The host's roster now has [a lease of its own](../roster-lease.md), which a restore waits out if it must.

**Tests.** The case of this name, and `crates/catalog/src/epoch/lease_model.rs`.
