# Changing a schedule after a move made `protection` name no copy

Found by a tester, a model. The flock had moved out and back, and `protect` changed only what is kept. 0.6.0 does not have it.

**Cause.** `protection` [names no snapshot from before its plan's term](wrong-protection-reports-copy-deleted-before-protect.md), and each change gave the plan the present term.

**Fix.** A change that keeps the standby keeps the term from which copies count.

**Test.** The case of this name. **Cost.** An optional field in plans.
