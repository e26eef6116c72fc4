# A failover with `--before` started a later state

A tester (a model) found it. An earlier failover had promoted the newest copy, and had failed to start it.

**Cause.** Only a promotion heeded `--before`.

**Fix.** A flock that only needs a launch fails, with the commands that take it back, unless its disks equal the snapshot that `--before` chooses. The dry run says the same.

**Test.** The case of this name.
