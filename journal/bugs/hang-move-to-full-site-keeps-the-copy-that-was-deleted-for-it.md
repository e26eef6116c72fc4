# A stalled move kept the copy that was deleted for it

A tester (a model) found it.

**How it showed.** A move stalled at a full site. Deleting the flock's old copy there freed nothing.

**Cause.** The job pinned that copy as its basis.

**Fix.** Neither site pins a basis any more. It only saves bytes, and the link already does without one that it cannot read.

**Test.** The case of this name.

**Cost.** If the basis is deleted and collected during a transfer, what the two shared may cross.
