# One burst left an urgent flock last for good

**Found by** the tester of overload (a model). Two minutes after a burst worth 6 s of the link, the copy was 97 to 131 s old.

**Cause.** After one verdict, each copy went last and covered many intervals, but was allowed only one interval of the link.

**Fix.** Each copy is judged by the time that it covers, and [one verdict does not put the next copy last](../priorities.md#one-burst).

**Cost.** A flock that really outruns the link keeps its priority for part of one more copy.

**Test.** The case of this name.
