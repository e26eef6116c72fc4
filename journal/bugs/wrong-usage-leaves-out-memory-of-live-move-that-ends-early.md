# `usage` left out the memory of a live move that ended early

**Found by** the tester of a cloud provider's work (a model). After 8 MiB of a cancelled move, both sites had counted nothing.

**Cause.** Memory counted from the job's record, which had it only after a whole pass or the hand-over.

**Fix.** Link bytes are [counted where they arrive](../usage.md#link-bytes), whatever work asked for them, and the sending site copies those totals.

**Cost.** A link node that receives memory commits four times a second.

**Test.** The case of this name.
