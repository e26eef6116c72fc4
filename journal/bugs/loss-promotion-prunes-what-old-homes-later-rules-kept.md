# A promotion pruned what the old home's later rules had kept

**Found by** reading the code for other ways in which rules change.

**Cause.** The promoted site's plan outranks the old home's, and so narrowed its rules with no command at all.

**Fix.** A promotion's plan has no agreement, so the old home spares what it would lose. See [Narrower rules](../narrower-rules.md).

**Test.** The case of this name.
