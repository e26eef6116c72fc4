# `restore --before` refused `--vm`

**Found by** a model that compared the reference of commands with the program.

**Cause.** Only the restore of a whole flock could choose a snapshot by time.

**Fix.** Both choose with the same code, in the transaction that restores. The request of `change` takes `before`, and its reply names the snapshot and those passed over.

**Test.** The case of this name.
