# `status` was healthy though a flock that was arriving at the backup had been collected

Found by a tester, a model. After the restore every job ended and nothing was listed, but `verify` could not read the flock.

**Cause.** A survey leaves out states that are still arriving, and nothing looked at them later. The transfer checks only what it brings, and not what guests have written.

**Fix.** The survey records each transfer that it passes over. When that has arrived, the disks and snapshots that waited for it are doubted, and so looked at.

**Test.** The case of this name.

**Cost.** `status` names them a few seconds after the job ends. A running disk that folds in those seconds is missed until a read, `verify` or `gc` meets the hole.
