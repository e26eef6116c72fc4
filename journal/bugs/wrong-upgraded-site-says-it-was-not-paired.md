# Half way through an upgrade, `status` said that the sites had not been paired

**Found by** a tester (a model) of upgrades.

**Cause.** 0.8.0 never compared terms, so one comparison is owed after the upgrade. The problem's text knew only of pairings.

**Fix.** The text names both causes. The doubt itself is true, since sites that paired again under 0.8.0 may both run a flock.

**Test.** The case of this name.
