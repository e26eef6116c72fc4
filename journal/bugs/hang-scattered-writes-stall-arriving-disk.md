# With the link cut, very many scattered writes stalled an arriving disk

A tester (a model) found it. 0.6.0 does the same.

**How it showed.** After about 770,000 separate writes of whole blocks, or 3 GB, the next got no answer. The manual says that such writes go on.

**Cause.** A fold adds [patches](../patches.md) to the map's top page. Past 1,536 of them it had to push some into leaves, which had not arrived.

**Fix.** Patches that the top page has no room for go into [lists](../folds-without-the-link.md), and a fold pushes only what it can.

**Also.** With the link cut, the guest could read back its own writes only while their patches were in the host's cache. A read that has waited for a second now tries the site's.

**Left.** The link numbers patches in 16 bits, so a fold still waits beyond 60,000 of them. That is about 30 million separate runs of blocks.

**Test.** The case of this name, which also copies and exports the result, and `patches_beyond_a_top_pages_room_are_read_salvaged_and_filled`.
