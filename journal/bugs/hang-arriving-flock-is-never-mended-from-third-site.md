# An arriving flock waited for good for chunks that a third site had

Found by a model that was fixing [the naming of such flocks](wrong-restore-never-names-arriving-flock-that-both-sites-collected.md).

**Cause.** A transfer asks only its source, and mending leaves out what is arriving.

**Fix.** Chunks that [are at neither site](../stuck-arrivals.md) are asked of the other paired sites.

**Test.** The case of this name.

**Cost.** Each look fetches at most 4,096 chunks of a disk, so mending a whole large disk this way is slow. That was not measured.
