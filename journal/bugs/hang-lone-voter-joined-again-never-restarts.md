# A lone voter never started again after a repeated join

Found by a tester of the restore fixes, a model. `node join` was repeated on the only voter while another catalog node was lost. At its next restart it waited for that node for ever.

**Cause.** A join saves every catalog node as a place to look for the catalog. A lone voter reads the same file as the voters that it last knew, and waits for them in case its own disk is old.

**Fix.** The site tells a node that is its only voter of no other.

**Not chosen.** Having the running node correct the file from time to time. A join is usually followed by a restart at once.

**Test.** `cases/catalog/hang-lone-voter-joined-again-never-restarts.py`.

**Cost.** None.
