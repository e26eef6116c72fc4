# A repeated recovery stopped a site that served

**Found by** a tester (a model) of the fixes to restores. `site recover --data` said to start the other voters, and its repeat fenced them. [An earlier fix](loss-intact-log-is-dropped-once-its-node-folder-is-lost.md) had brought that.

**Cause.** It asked whether the catalog served only in the run that made the folder.

**Fix.** It asks whenever its key is not the enrolled one. That takes 4 s if the catalog is down.

**Test.** The case of this name.
