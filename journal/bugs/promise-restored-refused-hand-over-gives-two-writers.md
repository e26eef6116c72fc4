# A restore started a flock that ran at a third site, after a refused hand-over

Found by a tester, a model. East was backed up while its hand-over to west had no answer. West refused, and the flock later moved to north. Once restored, east ran it too.

**Cause.** Only flocks that were live in the backup had to be confirmed. This one became live when west repeated its refusal.

**Fix.** A restore marks each move that could still make the site a home. A flock that such a move brings stays stopped until it is confirmed like any other.

**Test.** The case of this name. `restore_model.rs` now lets the flock move on to a third site, and catches the old rule as `TrustRestoredMoves`.
`restore-confirms-flock-in-hand-over` shows that a flock which did not move on is usable again.

**Cost.** Such a flock needs a `launch`. One small record stays for each such move.
