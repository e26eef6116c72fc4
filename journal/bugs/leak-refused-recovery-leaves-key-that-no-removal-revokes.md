# A refused recovery left a key that no removal revoked

**Found by** a tester (a model) of the fixes to restores. A node whose folder was made again joined a site that went on by itself, under a key that was never enrolled. [An earlier fix](loss-intact-log-is-dropped-once-its-node-folder-is-lost.md) had brought that.

**Cause.** A node put its own key on record only after a restore.

**Fix.** It does at every start, unless that key is revoked. That costs one read.

**Test.** The case of this name.
