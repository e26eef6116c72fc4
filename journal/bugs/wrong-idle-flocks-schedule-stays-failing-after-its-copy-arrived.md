# An idle flock's schedule stayed failing after its copy arrived

**Found by** the tester of standby copies (a model). A refused copy was made by hand, and `status` went on naming the flock.

**Cause.** Only a later copy ends a failure. The snapshot was at the standby, so every turn was skipped and no copy came.

**Fix.** No turn is skipped after a failed copy, as at a small site.

**Cost.** One more snapshot.

**Test.** The case of this name.
