# A recovery that was repeated on another node said that nothing was lost

**How it showed.** `site recover` dropped a snapshot, and failed before it could say so. A repeat on another node found a whole log.

**Cause.** Only the first node's folder had the report.

**Fix.** The recovered log has it too, until either node has shown it.

**Test.** The case of this name.
