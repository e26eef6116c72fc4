# A copy that is refused for lack of room leaves its snapshot

Found by the tester `t5`, a model. **It is open.** Each try of a running flock against a full site uses up one of the source's snapshots.

**Cause.** [The question before the snapshot](promise-quota-refusal-leaves-snapshots.md) leaves out the check of room.

**Why it stays.** No fix was built. The real check tries four figures in turn, and needs the job's hold and data from the link. The dry run's one figure comes
from a sample, can take minutes, and could refuse a copy that fits. Deleting the snapshot afterwards has the fault that it had for quotas.

**Test.** The case of this name, which is expected to fail.
