# A failover's dry run was ready with a copy that was a month old

A tester (a model) found it. The copy was what a move had left, and a new schedule had yet to make one.

**Cause.** A schedule with no copy counted its age from when it was set.

**Fix.** Until it has one, the age of the copy that would be promoted counts too.

**Test.** The case of this name.
