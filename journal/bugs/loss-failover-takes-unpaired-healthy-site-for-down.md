# A failover took an unpaired site for down

A tester (a model) found it while trying to break [the failover's rules](../failover-evidence.md).

**How it showed.** After a plain `site unpair`, a failover went ahead, and both sites wrote.

**Cause.** The local error "not paired" counted as silence.

**Fix.** A site that cannot be asked counts as down only once the operator has given it up. The refusal names both ways on.

**Test.** The case of this name.

**Cost.** One more command, if a site is lost after a plain unpairing.
