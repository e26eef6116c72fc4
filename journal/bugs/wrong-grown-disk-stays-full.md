# A grown disk stayed full

Found by the tester "operator", a model. File systems were grown under running nodes, which went on refusing imports until a restart.

**Cause.** The store read its file system's size once, when it opened.

**Fix.** Capacity and slack come from the same `statvfs` as the free space. Only the length of packs is fixed at the start.

**Test.** `cases/storage/wrong-grown-disk-stays-full.py`, which needs a real file system, and fails on 0.6.0.

**Cost.** None.
