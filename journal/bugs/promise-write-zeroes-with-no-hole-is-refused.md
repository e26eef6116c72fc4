# Write-zeroes with `NO_HOLE` is refused

Open. **Found by** the model that made [the refusal](promise-no-hole-sets-no-space-aside.md). `nbdcopy --allocated` of a sparse image fails with "Operation not supported".

**Cause.** The protocol has a server that offers write-zeroes take the flag, and set space aside for later writes. A store that never overwrites cannot.

**No fix keeps both.** Taking the flag brings back that earlier bug, whose case requires that no later write fails for space. Not offering the command makes zeroing a sparse terabyte [take 50 minutes](../true-reports.md#no_hole).

**Test.** The case of this name.
