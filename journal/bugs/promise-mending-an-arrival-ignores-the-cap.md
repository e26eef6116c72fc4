# Mending an arrival ignores the link's cap

**Open.** Found by a tester, a model, in [the new mending](../stuck-arrivals.md). 3 MiB crossed within 22 s, where the cap allows that in 50.

**Cause.** It borrows chunks 16 at a time, which passes no gate. Other mending tries a paced transfer first.

**No fix was tried.** The mending stays, since without it the flock never arrives.

**Test.** The case of this name.
