# A copy that a cancel ended as done stayed pinned

Found by a tester of the fixes, a model. Once its destination had been restored or replaced, the source never freed its data.

**Cause.** A cancel that said the copy had finished gave it an outcome, but began no withdrawal.

**Fix.** That [change](hang-stalled-copy-that-ended-there-cannot-be-cancelled.md) was undone.

**Test.** The case of this name.
