# A copy fetched a deleted lender, past the link's cap

Found by a tester, a model. The destination deleted and collected another flock during a copy, which then sent 3.5 times its disk, at 3.7 times the cap. It is new since 0.8.0, as lenders are.

**Cause.** Nothing pins a lender. The destination took every borrowed chunk that it lacked to be on its way, and asked for it as for a guest: a whole chunk for each block, outside the cap.

**Fix.** A piece says which of its borrowed blocks are of a basis or a lender. The destination never fetches those. Once one is missing, that link node's requests for the job ask for no more of them.
The chunks that borrowed it cross again by fingerprint, as bulk.

**Rejected, unbuilt.** Pinning lenders, which would keep a deleted flock's space for as long as an unrelated copy takes.

**Test.** The case of this name, and [that of a basis](promise-copy-fetches-deleted-basis-past-the-cap.md).

**Cost.** A byte for each borrowed run and each request. One missing chunk ends the search for moved blocks for all of the job's disks at that link node.
