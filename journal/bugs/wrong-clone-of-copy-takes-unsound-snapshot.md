# A clone of a copy took an overruled snapshot

**Found by** a tester (a model) of the fixes to pruning and fences.

**How it showed.** `export` and `launch --as` took a snapshot that `promote` passed over.

**Cause.** `Flock::latest` did not know of forks.

**Fix.** In place of an overruled snapshot it takes what `promote` would. It still takes one that is damaged or has holes, whose reads fail, since these commands have no way to say that they went back in time.

**Test.** `cases/disks/wrong-clone-of-copy-takes-unsound-snapshot.py`.

**Cost.** None measured.
