# A finished copy was cancelled just after a cut

Found by a tester of the fixes, a model. `job show` said `done`, and then `cancelled`.

**Cause.** The source took the word that a copy had finished only once the job had stalled.

**Fix.** That [change](hang-stalled-copy-that-ended-there-cannot-be-cancelled.md) was undone.

**Test.** The case of this name.
