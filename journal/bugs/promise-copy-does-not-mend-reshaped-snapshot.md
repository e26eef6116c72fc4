# A copy did not mend a damaged snapshot whose map had another shape

[The fix that compares shapes](loss-partner-replaces-whole-snapshot.md) named it as left, and a model wrote its case.

**How it showed.** A snapshot was salvaged, filled and locked, and then lost a page that only this site had made. A new copy of it failed, and said to `rm` it first, which the lock forbids.

**Cause.** Other roots under a known id are taken only if their bytes equal those held, and the held ones could not be read.

**Fix.** The snapshot keeps its former roots anyway. A round that has only those is the snapshot as it first came, and takes its place.

**Rejected.** Cutting the lost chunks again from the copy: the two shapes nearly always differ in pages and share their chunks. Taking the partner's word would let it replace a locked snapshot.

**Left.** A snapshot that was cut here with holes, and filled at two sites into two shapes, has no root in common with its copy.

**Test.** The case of this name.
