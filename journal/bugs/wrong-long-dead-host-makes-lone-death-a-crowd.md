# A long-dead host made a lone death a crowd

**Found** by a tester (a model). After a link node's restart, one dead host's VM was never restarted, in 3 of 3 runs.

**Cause.** Silences were only in a link node's memory, so its start dated them all from then.

**Fix.** The start of each is stored. See [What should run](../what-should-run.md). A host that is known to be at work no longer counts in a crowd either, and one that was removed with its VMs still counts among all hosts.

**Cost.** One commit for each host that is silent for 5 s, and one when it returns.

**Test.** The case of this name.
