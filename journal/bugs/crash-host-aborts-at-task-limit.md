# A host's agent aborted when it could not start a thread

Found by a tester of the operator's tools, a model. After ten idle seconds, a moment at the task limit ended the agent at its next fold.

**Cause.** Tokio panics if its pool for blocking work is empty and the system refuses it a thread. [The earlier fix](crash-node-with-several-disks-aborts-at-task-limit.md)
kept threads in two other pools and missed the main one, which a storage node happens to use every two seconds.

**Fix.** Every process gives that pool some empty work every two seconds, so one thread stays.

**Not chosen.** Never ending idle threads. One burst would keep up to 512 of them, against the very limit that is the trouble.

**Test.** `cases/guests/crash-host-aborts-at-task-limit.py`.

**Cost.** One idle thread. A process that was paused for over ten seconds and wakes at its limit can still abort.
