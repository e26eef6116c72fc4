# On a full site, the first `launch` after a host's death failed

Found by a tester, a model, under recorded load. It left the VM with no host and advised deleting snapshots, though a second `launch` worked.

**Cause.** Taking the VM from its host folds its journal, and `launch` passed on that fold's error.

**Fix.** `launch` goes on without the fold, and the new host reads the journal. So it does for a VM that it takes from its host because a network has changed.

**Test.** The case of this name.

**Cost.** None measured.
