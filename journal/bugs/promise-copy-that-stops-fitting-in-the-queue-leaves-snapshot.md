# A copy whose room goes while it queues leaves its snapshot

**Open.** It is what [a fix](promise-queued-copy-to-full-site-leaves-snapshot.md) leaves, and was found by the model that wrote that.

**Cause.** The snapshot is taken when the copy is asked for, and room is reserved at its turn.

**Why it stays.** Nothing was tried in code. Deleting the snapshot could lose data: it has been listed for hours, and a promotion or a fence saves no writes that it already holds.
Reserving room at once would let a held queue refuse moves and imports.

**Test.** The case of this name, which is expected to fail.
