# A promotion is done while a restored home's old host writes

**Cause.** A restored catalog answered for its site before the hosts of the lost one were fenced.

**Fix.** Its answer says whether its nodes have reported, and the job waits for that. See [the census](../census.md).

**Test.** The case of this name.
