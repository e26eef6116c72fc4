# A site never filled holes from its own stand-in

A tester (a model) found it by crossing salvage with other features on three sites.

**How it showed.** A flock with holes moved back to a site that had gathered all their bytes. Once the other site was lost, they never filled.

**Cause.** Filling used only other sites' stand-ins, and a stand-in went as soon as its partner ceased to want it.

**Fix.** A site tries its own first, and keeps each while it has holes of that origin.

**Test.** The case of this name.
