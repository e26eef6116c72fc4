# Writes waited for the top page of an arriving disk

**Found by** a model that read the code. The source went down before the top page of a moved disk's map had crossed. Writes stopped after 63 MiB. Nothing was lost.

**Cause.** A fold adds its patches to that page, and writers wait once 64 MiB are unfolded.

**Fix.** A move [brings each top page as its guests start](../maps-before-a-hand-over.md), and returns only then.

**Left.** A source that is lost within that one round trip, and a clone of a copy that is under way. [A second map over the root](../folds-without-the-link.md) would end those too.

**Test.** The case of this name.
