# A voter that was called lost answered reads from its old records

**How it showed.** It was started where it reached no other node, and listed flocks that the restore had dropped.

**Cause.** Only changes needed the storage nodes to vouch.

**Fix.** The API asks them before each read. Only `status` and `--stale` answer without, and say so. See [the decision](../blind-restores.md).

**Test.** The case of this name, and `unvouched-catalog-answers-only-stale-reads`.
