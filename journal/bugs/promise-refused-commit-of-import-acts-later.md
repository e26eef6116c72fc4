# A refused commit of an import acts later

A tester, a model, sent an update's commit to a paused node, and then to another, which refused it as the flock was running. Once the flock had stopped, the first copy replaced its disks.

**Cause.** A commit has no request id, so its refusal was not recorded.

**Fix.** A hash of the import and what is committed stands for the id, and the committing transaction looks for a refusal under it. The refusal of a network, there and at an import's start, is recorded too.

**Not chosen.** Ending the import at a refusal. A client can instead ask afresh with `Flockshift-Asked`, and need not upload again.

**Test.** The case of this name.
