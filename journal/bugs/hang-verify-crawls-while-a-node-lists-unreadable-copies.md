# `verify` crawled while a node listed unreadable copies

Found by a tester of the fixes, a model. One node of three gave I/O errors on its packs, and its syncs took 10 ms. `verify` of 30,000 chunks took 86 s, where it had taken 1.2 s.

**Cause.** A regression of [the fix for a power cut](loss-power-cut-forgets-unreadable-chunk.md), which synced the list and its folder for each chunk in turn.

**Fix.** Each copy is still appended at once. The syncs come once for a request of up to 128 reads, before it is answered. A request whose reads all worked waits for none.

**Test.** The case of this name. It counts the syncs, where the tester's script timed `verify`, so that a loaded machine cannot fail it.

**Cost.** Repair may hear of a copy just before the list is synced.
