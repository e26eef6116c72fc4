# A given-up node with a last copy was called drained

Found by a tester, a model. `drain --wait` ended while `status` said that chunks may be on that node.

**Cause and fix.** See [proof of absence](../proof-of-absence.md#what-a-tester-found).

**Test.** The case of this name.
