# One unreadable chunk stopped the repair of others

Found by a model that read the code. A node missed two imports, and both copies of one chunk then gave read errors. It still lacked 2,451
other chunks 90 s after its return.

**Cause.** An offer or a pull fails while one of its chunks cannot be read, and each node tried its oldest one again and again.

**Fix.** An offer leaves out what its node cannot read, and invites the peer to compare those partitions. A pull that failed waits until
the others have been tried. A hand-over goes on to its later chunks, and still deletes none that an owner lacks.

**Test.** `cases/storage/hang-unreadable-chunk-stops-repair-of-others.py` for offers, `a_stand_in_keeps_a_chunk_that_it_cannot_read_and_hands_over_those_after_it`,
and `a_pull_that_keeps_failing_holds_up_no_other_and_is_not_forgotten`.

**Cost.** None. The site stays degraded, and names the chunk, for as long as it cannot be read.
