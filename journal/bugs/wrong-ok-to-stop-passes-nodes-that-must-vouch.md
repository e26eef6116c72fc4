# `ok-to-stop` passed nodes that must vouch

**Found by** a tester (a model) of storage. It passed each of three drained nodes of six, and with them off the catalog took no change.

**Cause.** A drained node stays in the roster until it is removed, and the command counted only voters and copies.

**Fix.** It also asks the roster's own rule, through `Catalog::serves_with`. That costs one read.

**Test.** The case of this name.
