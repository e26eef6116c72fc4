# A voter confirmed changes into a catalog that was deleted

**Found by** the tester of the operator's tools and the catalog (a model).

**How it showed.** The lone voter's folder was deleted, and an import was confirmed. After a restart the whole catalog was gone.

**Cause.** It wrote through its descriptor. A first fix looked only at the count of links, which misses a folder that is moved, and stopped the voter with the only copy in its memory.

**Fix.** Each sync checks the file's `Anchor`. A deleted file is written again from memory, as a damaged one is. See [the decision](../files-that-are-away.md).

**Test.** The case of this name.
