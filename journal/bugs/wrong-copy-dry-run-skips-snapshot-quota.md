# `copy --dry-run` passed a copy that the snapshot quota refused

Found by the tester `access`, a model. A project at its quota of snapshots had a flock that had changed. The dry run
succeeded and the copy failed.

**Cause.** The dry run had checks of its own, which left out the snapshot that the copy takes.

**Fix.** It runs the copy's own step and discards the writes. So it also sends the label that the copy would, and the
destination counts a snapshot only if it lacks that one.

**Test.** The case of this name.

**Cost.** A flock that has written within the last minute is taken to need a snapshot.
