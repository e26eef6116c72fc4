# A killed export left hidden images for good

Found by a tester, a model. After SIGKILL, `DIR/VM/.partial-*` kept all that had been fetched, and a repeated export did not remove it.

**Cause.** Only the export that had made such a file knew that it could go.

**Fix.** Exports to a folder share a lock on `.partial-writers`. One that finds itself alone first deletes the partial files in the folders that it will write.

**Not chosen.** A lock on each file, which would keep a descriptor open for every disk of the flock.

**Test.** The case of this name, and `an_export_deletes_what_a_killed_one_left_and_nothing_of_one_that_runs`.

**Cost.** An export whose lock cannot be seen fails if another begins in its folder. That is one of 0.6.0, or one on another machine if the share does not pass locks on.
