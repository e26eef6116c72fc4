# A copy that was refused for lack of room left its snapshot

Found by the tester `t5`, a model. Each try of a running flock against a full site used up one of the source's snapshots.

**Cause.** [The question before the snapshot](promise-quota-refusal-leaves-snapshots.md) left out the check of room.

**Fix.** The destination now tries the figures of the real check in turn: the flock's size, what it adds to its bases, and a sample of what would
be stored. None is greater than the real check's, so a copy that fits is not refused. A copy that has to queue is [checked more leniently](promise-queued-copy-to-full-site-leaves-snapshot.md).

**Left.** The snapshot stays if only the job finds the site too full: after a queue, if measuring takes over 13 s, or if it is the writes since the last fold that do not
fit. Deleting the snapshot afterwards has the fault that it had for quotas.

**Test.** The case of this name.

**Cost.** Against a site with less room than the whole flock, `copy` is queued a round trip later. If even the changes do not fit uncompressed, they are sampled twice.
