# Bad sectors in different places kept a journal from being pieced together

Found by a tester, a model. Each of three copies had one bad sector, in a different write. `stop --force` stalled for good. 0.6.0 has it too.

**Cause.** One read error failed a whole copy.

**Fix.** Recovery then asks the node for the same bytes with zeros for the bad sectors, and takes the entries whose checksums hold. Reading
errors as zeros once [lost data](loss-passing-read-error-deletes-journal-segments.md). So such a copy counts as an answer only when every
entry up to its end has been found. Until then it can neither end the journal nor help to call it lost. The choice among answers, which the
model checks, is unchanged.

**Test.** The case of this name, and `read_errors_neither_shorten_a_journal_nor_make_it_lost`.

**Cost.** One new request, `journal.salvage.v1`. A copy on a node that runs 0.6.0 still fails whole, and so does one whose header cannot be
read after a restart.
