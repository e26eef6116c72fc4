# `protect` behind a cut link pruned the standby unasked

**Found by** a tester (a model).

**Cause.** A silent standby was excused if the rules kept as much as the home's last, which a new standby never had.

**Fix.** Only a site that was under those rules is excused. See [Narrower rules](../narrower-rules.md).

**Test.** The case of this name.
