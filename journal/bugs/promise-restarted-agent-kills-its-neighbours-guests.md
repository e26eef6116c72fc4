# A restarted agent killed the guests of a node with the same run folder

Found by a tester, a model, in the unreleased [search for leftover QEMUs](promise-guest-without-monitor-outlives-forced-stop.md).

**Cause.** The files that name each launch's owner had gone with the emptied folder.

**Fix.** A QEMU with no folder is the host's own only if its console is in the host's data folder.

**Test.** The case of this name.

**Cost.** A hook's QEMU that no agent has seen since its folder went is left to the VM's next start.
