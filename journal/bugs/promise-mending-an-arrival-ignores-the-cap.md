# Mending an arrival ignores the link's cap

Found by a tester, a model, in [the new mending](../stuck-arrivals.md). 3 MiB crossed within 22 s, where the cap allows that in 50.

**Cause.** It borrows chunks 16 at a time, which passes no gate. Other mending tries a paced transfer first.

**Fix.** [One mender](../salvage.md#one-mender) serves whole and arriving flocks. Lost chunks cross in the link's own queue, as bulk.

**Test.** The case of this name.
