# A standby did not say that a flock was deleted at home

**Cause.** The news only suspended a schedule, and a flock with none sent none.

**Fix.** Every deletion at home sends a last plan, by notice and with each copy that outlives the flock.

**Test.** The case of this name.
