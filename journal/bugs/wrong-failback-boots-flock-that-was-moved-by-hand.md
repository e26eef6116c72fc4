# A failback booted a flock that was moved by hand

A tester (a model) found it while trying to break this release's fixes of plans.

**How it showed.** A move by hand failed to start its flock, and a later failback started it.

**Cause.** A site's plan took on every unfinished move.

**Fix.** The move records whether a site's plan began it.

**Test.** The case of this name.

**Cost.** None.
