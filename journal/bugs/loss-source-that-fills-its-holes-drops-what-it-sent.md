# A source that filled its own holes dropped what it had sent

Found by a tester (a model) of the link. A flock that was salvaged twice kept its holes, though both sources were back and whole.

**Cause.** Filling gave the sent snapshot new pages, and the third site's origin named the old ones.

**Fix.** A [need](../needs.md) pins the very maps that were sent. The first design deleted it at `site unpair --force`, which this case does, so it now lasts as long as the snapshot.

**Test.** `cases/moves/loss-source-that-fills-its-holes-drops-what-it-sent.py`, and `crates/flock/src/transfer/needs_model.rs`.

**Cost.** The old pages' space.
