# An upgraded source filled its holes and dropped what it had sent

A tester (a model) found it by upgrading from 0.8.0 with work in flight.

**How it showed.** A flock that 0.8.0 had salvaged twice kept 12 MB of holes for good, though nobody deleted anything.

**Cause.** A job that ended under 0.8.0 has no need. Filling the sent snapshot replaced its roots, and the pages that the other site named were collected.

**Fix.** The snapshot [keeps its former roots](loss-restore-brings-back-holes-that-can-no-longer-fill.md).

**Test.** The case of this name.
