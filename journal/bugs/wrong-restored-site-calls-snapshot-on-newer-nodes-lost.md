# A restored site called a snapshot on newer nodes lost

Found by a tester, a model. `status` said that every copy was lost, and advised `rm`, while three running nodes had it.

**Cause and fix.** See [proof of absence](../proof-of-absence.md#what-a-tester-found).

**Test.** The case of this name.
