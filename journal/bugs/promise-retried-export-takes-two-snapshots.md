# An export that moved to another node took two snapshots

Found by a model, while fixing [repeats under a given id](promise-request-id-acts-twice.md).

**Cause and fix.** As [for credentials](promise-credential-in-doubt-gives-no-request-id.md): the command line sent no id of its own, and now does.

**Test.** The case of this name.

**Cost.** A second request to a node of 0.6.0, where the fault remains.
