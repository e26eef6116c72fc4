# A `gc` that waited for the catalog ended the reprieve

**Found by** a tester (a model) of the fixes to restores. It was given while the catalog was stopped for a restore, and deleted what a newer backup needed.

**Cause.** [The first fix](loss-cycle-under-way-ends-restores-reprieve.md) had the command ask for the epoch. That request waited too, and got the new one.

**Fix.** A restore records its time. The site says how long ago that was, and the command refuses if it has waited for longer. The client's own date plays no part.

**Left.** It is only as exact as the link node's clock agrees with the restoring node's.

**Test.** The case of this name.
