# A refused launch of one VM stopped all snapshots

Found by the tester `clients`, a model. `launch --vm` was rightly refused for its network. Every later snapshot failed
with "only partly launched", the schedule's too.

**Cause.** The networks were checked only after the VM had been recorded as launched, and a cut refused a launched VM
that had no host.

**Fix.** The transaction that counts a VM as launched checks its networks. A cut takes any VM with no host for stopped,
however that came about.

**Test.** The case of this name.

**Cost.** None.
