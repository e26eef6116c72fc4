# After a short cut of the link, a live move stood still for minutes

Found by a tester, a model. After a cut of 8 s, the move took 144 s instead of 17, and did not show as stalled.

**Cause.** Each part of the guest's memory waits at the far link node for credit. Those of the dead connection stayed queued, and each held its credit unused for 4 s.

**Fix.** A part stops waiting when its connection closes.

**Test.** The case of this name. A debug build now ends that move 41 to 42 s after the link heals (four runs).

**Cost.** None measured.
