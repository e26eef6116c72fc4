# A repeated request id took a second snapshot

Found by the tester `clients`, a model. `export` and `launch --as` of a running flock each took another snapshot when
repeated, and `rm --imports` ended a later import.

**Cause.** The snapshot that a command takes on its way had no id, and `export` and `rm --imports` ignored theirs.

**Fix.** That snapshot has a receipt of its own under the command's id, also for `restore --vm`. A refusal forgets it,
so that a later try cuts afresh. `rm --imports` records its id.

**Test.** The case of this name.

**Cost.** The export request has an optional `request_id`. The command line's own retries were [fixed later](promise-retried-export-takes-two-snapshots.md).
