# A killed export that a fast clock had dated kept its data until that date

Found by a tester, a model. An export was killed while the clock was a month ahead. Three hours after the clock was corrected, its deleted snapshot was still stored.

**Cause.** [The idle hour](promise-skewed-link-node-ends-busy-export.md) began no earlier than the lease's own date.

**Fix.** It begins when the node that tidies first sees the lease with that date.

**Test.** The case of this name.

**Cost.** None.
