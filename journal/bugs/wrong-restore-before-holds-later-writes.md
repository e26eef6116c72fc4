# `restore --before` gave a write from after its time

**Found by** a tester (a model) of the API, projects and locks.

**How it showed.** A cut that waited for a paused host held a write from 1.5 s after the time.

**Cause.** Only the start of a cut was recorded.

**Fix.** A snapshot's stamp is taken after its cut, and that must be before the time.

**Test.** `cases/disks/wrong-restore-before-holds-later-writes.py`.

**Cost.** A snapshot that was still being stored at the time is passed over.
