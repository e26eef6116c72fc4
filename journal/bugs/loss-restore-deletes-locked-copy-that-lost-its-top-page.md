# A restored site deleted a locked copy that had lost its top page

**How it showed.** A backup listed a copy as arriving. It came under a project's lock, and one page rotted while the site was down. The restored site dropped it, with its sound VM.

**Cause.** A map with no top page looks like one that never came.

**Fix.** [Receipts](../arrival-receipts.md).

**Test.** The case of this name.
