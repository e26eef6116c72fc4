# A voter that was refilling a new disk overruled a file that was set aside

Found by a tester, a model, as a gap in [the fix for partly copied logs](loss-partly-copied-log-overrules-set-aside-catalog.md).

**Cause.** A voter with part of the log counted as whole unless it had set a file aside itself.

**Fix.** One that starts empty keeps `catalog.awaited-0` until it has caught up, says so in its reports, and counts as empty meanwhile.
As with an empty one, that makes nobody wait unless some voter lacks a file.

**Test.** The case of this name.

**Cost.** That wait, and one more sync when a new voter has caught up. A voter on an old disk still counts as whole, since nothing tells it from one that lags.
By the code, one that dies just after it has caught up still counts as empty. If another then cannot read its file, a catalog of three waits until that file is mended or deleted.
Two older tests now wait that moment out before their faults. A reviewer, a model, objected to that as a change of timing.
