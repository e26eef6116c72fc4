# A caller could have a copy called done that never arrived

Found by a tester of the fixes, a model. Its data then stayed pinned at the source.

**Cause.** A cancel could say that the copy had finished, and the source believed it.

**Fix.** That [change](hang-stalled-copy-that-ended-there-cannot-be-cancelled.md) was undone.

**Test.** The case of this name.
