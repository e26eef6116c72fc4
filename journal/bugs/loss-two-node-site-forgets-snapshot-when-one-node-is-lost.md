# A site of two forgot a snapshot when one node was lost

**How it showed.** A snapshot was confirmed while the second node restarted. The first was then lost.

**Cause.** The first voted alone, and no change waited for the second's copy of the log.

**Fix.** A change that saves a snapshot waits for that copy. See [the decision](../blind-restores.md).

**Test.** The case of this name, and `site-of-two-saves-snapshots-again-without-its-second-node`.
