# A site that was once restored refused moves along an old pairing

**Found by** a tester (a model) of upgrades. No release has this bug.

**How it showed.** After the upgrade, an evacuation failed for each flock that a third site had held, until that site was up and upgraded too.

**Cause.** With no record of what it had told that site, a restored one assumed the worst: that it had promised to have no pairings at all.

**Fix.** A restore records the pairings in its backup, since any promise that it forgets included those. A restore under 0.8.0 recorded none, and forgot no promise.

**Test.** The case of this name.

**Cost.** One record.
