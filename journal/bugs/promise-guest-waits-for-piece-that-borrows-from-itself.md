# A guest waited for a piece that borrowed from itself

Found by a tester, a model. After the destination restarted during a move, a read waited 19 s while over 100 others were answered.

**Cause.** The source's table of sent blocks outlives that restart, and the destination's claims, which tell that a chunk is asked for again, do not. A repeated piece then borrowed from one of its own chunks,
and waited 20 s for itself. In 0.8.0 a guest gave up on such a trip. Now it [does not](promise-guest-reads-cross-twice.md).

**Fix.** If the table names a block's own chunk, the source knows that the piece repeats it, and borrows no sent block for that piece.

**Not chosen.** Leaving out only the piece's own chunks. Two repeated pieces could still wait for each other.

**Test.** The case of this name.

**Cost.** Pieces that cross again after a failure are larger, as they already were where the claims survived.
