# A held-back flock crowded out one that the dry run had passed

A tester (a model) found it while trying to break this release's fixes of admission.

**How it showed.** The dry run named an urgent flock, which then took the room of one of low priority.

**Cause.** A flock was [held back](../which-flocks-fail.md) only for those that had begun.

**Fix.** Those that fit begin first, whatever their priority.

**Test.** The case of this name.

**Cost.** None.
