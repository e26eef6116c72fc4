# Collection took the pages that said what belongs in holes

Found by a tester (a model) of the link. After a salvage and three cycles, a newly paired site with all the data filled nothing.

**Cause.** An origin kept only the pages that its source never had. Those that had arrived were pinned by nothing.

**Fix.** An origin [keeps every page](../needs.md#what-a-hole-keeps) that is here and bears on a hole, and all that had arrived of an earlier origin.

**Test.** `cases/storage/loss-gc-forgets-what-belongs-in-holes.py`, and `crates/tree/tests/holes.rs`.

**Cost.** A second version of the origin, and a copy of those pages while the holes last.
