# A copy fetched its deleted basis, past the link's cap

Found by a tester, a model. The destination deleted and collected the flock's earlier snapshot during a copy, which then sent 3.4 times its disk, at 4 to 6 times the cap.

**Cause and fix.** Those of [a deleted lender](promise-copy-fetches-deleted-lender-past-the-cap.md), since blocks that the basis has in another place are borrowed in the same way.

**Test.** The case of this name.
