# Two standbys each skipped a flock for the other

**Found by** a tester (a model). Both dry runs were ready and both failovers done, and the flock ran nowhere.

**Cause.** The home had told the old standby of the change, and not the new one.

**Fix.** A failover and its dry run ask the other standby, in one call for all its flocks. A flock that this would also skip, or does not know, fails with the command that takes it.
A standby that is silent cannot say, and its flocks are skipped as before.

**Test.** The case of this name.
