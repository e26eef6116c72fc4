# A salvage gave up the template of a flock too

**Found by** the developers, before 0.10.0.

**How it showed.** The source was lost during a first move, and the template's blocks became holes, though both sites had it.

**Cause.** A flock from a template had no origin, so its move had no basis. Its changed pages did not cross early, and the salvage made no copied chunk again.

**Fix.** The flock records the template's maps, and each cargo offers them. The destination takes those that one of its own templates has. A flock that 0.10.0 made has no such record. See [the decision](../maps-before-a-hand-over.md#what-testers-then-broke).

**Test.** The case of this name.
