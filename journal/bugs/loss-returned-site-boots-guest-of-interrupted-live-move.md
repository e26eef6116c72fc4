# A returned site booted the guest of an interrupted live move

A tester (a model) found it. East lost power in the pause of a live evacuation, was failed over, and booted the guest behind a cut link.

**Cause.** A job with transits skipped the check, though their QEMUs were gone. The host checked only launches that it found at its start.

**Fix.** Hosts ask at [the gate](../one-gate.md) before every attachment and every start, unless they hold the running or paused guest itself.

**Test.** The case of this name.
