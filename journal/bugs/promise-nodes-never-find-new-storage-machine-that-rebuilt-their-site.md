# Running nodes never found the new machine that had rebuilt their site

**Found by** a tester (a model) of the runbooks.

**How it showed.** After `site init --backup` under a new name, `status` called every other node down. The manual said that they find a storage node by themselves.

**Cause.** They learnt the machine's name and key, but looked for the catalog only at addresses that they had saved.

**Fix.** The word that ends a rebuild carries the address, which each fenced node saves among its spares.

**Test.** The case of this name.

**Cost.** None. A node that was off must still be joined again.
