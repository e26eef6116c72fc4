# A rebuilt site missed the lock of a node that had joined through a newer link node

**Found by** a model that read [the first fix](loss-rebuilt-site-does-not-hear-lock-that-newer-node-keeps.md). `rm` deleted a snapshot whose lock a running node kept.

**Cause.** That node had one signature, from a link node that the backup lacked too.

**Fix.** A join passes on the link node's own references, and a chain counts unless it passes a revoked key. At each start a node also collects signatures from the voters and 16 others, which covers nodes that joined under 0.8.0 and were upgraded.

**Test.** The case of this name, and the tests in `crates/node/src/admission/references.rs`.

**Cost.** About 21 calls at a node's start, and up to 512 signatures in its folder.
