# A link node whose clock was ahead ended exports as idle

Found by a tester, a model. With two link nodes two hours apart, an export that was minutes old failed as "idle for an hour".

**Cause.** The node that tidies compared its own clock with a time that another had written. Imports and `verify` use the same leases.

**Fix.** It must also have seen the lease unchanged for an hour of its own clock, over two tidyings at least, so a step of that clock ends none that is in use. A node now touches a lease that is dated ahead of its clock too, or that one would look unchanged.

**Test.** The case of this name, which showed the bug in 2 runs of 3, and `a_lease_ends_only_after_an_hour_in_which_no_node_has_touched_it`.

**Cost.** The hour begins again when the node that tidies restarts or changes. Link nodes over five minutes apart write a lease more often. One of 0.6.0 still tidies by its clock.
