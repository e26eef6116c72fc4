# An arrived copy of a deleted flock never ended

Found by a tester of [a fix](wrong-copy-is-done-there-and-cancelled-here.md), a model. The source had been restored from an earlier backup.

**Cause.** With no flock, the destination had no term for its letter, and a source that has forgotten the job never writes.

**Fix.** The letter carries the earliest term that there can be.

**Test.** The case of this name. **Cost.** None.
