# A salvage gave up unchanged blocks once the source lacked the basis

**Found by** the tester of guests' disks and storage (a model), by reading.

**How it showed.** A clone moved after its original had been deleted at the source. 874 unchanged blocks became holes.

**Cause.** The source offered only bases that it still listed, and sent no pages for one that it could not read.

**Fix.** A clone always offers its origin. If the source cannot read a basis it says so, and the destination fetches the pages that differ itself. See [the decision](../maps-before-a-hand-over.md#what-testers-then-broke).

**Test.** The case of this name.
