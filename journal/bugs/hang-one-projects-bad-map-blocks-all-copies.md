# One project's bad maps took every copy slot

Found by the tester "access", a model.

**How it showed.** Maps with data past the end of their disks were committed, and their copies stalled for good.

**Cause.** A page does not say where it lies, and the commit compared only its level with the size.

**Fix.** The commit follows each map's last entries down, and refuses data past the end, also in the padding of the last block.
Maps committed earlier stay as they are.

**Test.** `api_strictness::a_map_must_fit_its_chunks_and_its_disk`.

**Cost.** Up to five reads for each disk at a commit.

<!-- area: tenants -->
