# A command that a quota refuses left a snapshot

Found by the tester `access`, a model. On a running flock, each refused `launch --as` and `copy` left a new snapshot, until
the project had none to spare.

**Cause.** Each command took its snapshot before the step that could be refused.

**Fix.** `launch --as` and `restore --vm` first run their real transaction and discard it. A copy that would take a snapshot
first asks its destination, and if refused is recorded as a failed job, at the source only. Deleting the snapshot afterwards was not
chosen: with the link cut the refusal may come hours later, when someone may rely on it. So a copy whose destination does not answer
goes ahead, and its snapshot stays.

**Test.** The case of this name.

**Cost.** One more transaction for each of those commands on a running flock. A `copy` that takes a snapshot is queued one round trip later, or 3 s later with the link cut.
