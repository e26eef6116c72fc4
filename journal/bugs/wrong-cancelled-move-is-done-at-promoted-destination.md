# A cancelled move was `done` at a destination that was promoted meanwhile

Found by a tester, a model, for 5 of 24 flocks.

**Cause.** The source heard of the promotion first, so its withdrawal carried that term. The destination had no record of the move, and took the term for a hand-over.

**Fix.** [No outcome is inferred from a term](../one-outcome.md). Each letter says whether the destination has answered for this job before.

**Test.** The case of this name, which now requires `cancelled` at both sites.
