# A salvage gave up unchanged blocks of a flock from a template

**Found by** the tester of guests' disks and storage (a model).

**How it showed.** After 150 writes, up to 874 unchanged blocks became holes, though the destination had the template.

**Cause.** A flock from a template had no origin, so its move had no basis. Its changed pages did not cross early, and the salvage made no copied chunk again.

**Fix.** The flock records the template's maps, and each cargo offers them. The destination takes those that one of its own templates has. A flock that 0.10.0 made has no such record. See [the decision](../maps-before-a-hand-over.md#what-testers-then-broke).

**Test.** The case of this name.
