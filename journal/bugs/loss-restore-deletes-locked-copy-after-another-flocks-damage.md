# A restored site deleted a locked copy after another flock's damage

**How it showed.** A backup listed a copy as arriving, and it came. Another flock lost a block, two cycles ran, and a crash cost the copy a pack. The restored site dropped it.

**Cause.** Any damage lets all seals expire, and only the damaged flock's snapshots got locks of their own.

**Fix.** [Receipts](../arrival-receipts.md).

**Test.** The case of this name.
