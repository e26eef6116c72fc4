# A stolen backup made a node of a working site

**Found by** the model that fixed [the removed machine](leak-authority-key-outlasts-removal.md), looking for the same mistake elsewhere. A key that a copy of the records had signed read the catalog.

**Cause.** A certificate from the authority was enough, also for the calls that fence a catalog.

**Fix.** Only enrolled keys are admitted, and a new machine may restore only a site that does not work. [Enrolled keys](../enrolled-keys.md) has the design, the failed attempts, the cost and what is left.

**Test.** The case of this name.
