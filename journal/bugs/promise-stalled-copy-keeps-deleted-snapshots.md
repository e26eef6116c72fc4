# An open copy kept deleted snapshots

A tester (a model) found it.

**How it showed.** A deleted snapshot of 32 MiB stayed at both sites beside a slow copy of 4 MiB.

**Cause.** The job pinned it as its basis.

**Fix.** Neither site pins a basis any more. It only saves bytes, and the link already does without one that it cannot read.

**Test.** The case of this name.

**Cost.** If the basis is deleted and collected during a transfer, what the two shared may cross.
