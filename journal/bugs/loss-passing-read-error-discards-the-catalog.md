# One passing read error set the only catalog aside

Found by the edges tester, a model. A lone voter, or all three at once, started empty and stayed so. The fix of
`crash-unreadable-sector-keeps-node-down` caused it.

**Cause.** EIO counted as damage at the first try.

**Fix.** The file is tried four times. It is then set aside under a name of its own, and a voter that is still empty at
a later start takes it back if it reads.

**Test.** `a_file_that_was_unreadable_is_taken_back_by_a_voter_with_nothing_better`.

**Cost.** After a longer fault on most voters, they need one more restart.

A second reader found that the quick test covers only part of the cause, so `cases/catalog/loss-passing-read-error-discards-the-catalog.py` stays too.
