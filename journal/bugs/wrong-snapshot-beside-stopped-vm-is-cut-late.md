# A snapshot beside a stopped VM was cut late

A tester (a model) found it while trying to break [open cuts](../open-cuts.md).

**How it showed.** With the link cut, a stopped VM of an arriving flock had a sector that could not be folded. A second snapshot, or one that a salvage interrupted, held writes from 10 s after it was asked for.

**Cause.** Only a running VM's host could leave writes out of a cut. A stopped VM's journal had to be folded, so the job waited with the flock's lock and its instant in memory.

**Fix.** After a second, `disk::cut_when_late` takes the disk's root as it is, and stores its whole journal beside the cut. It is then completed like any other.

**Cost.** That journal is stored once more until its blocks come.

**Test.** The case of this name.
