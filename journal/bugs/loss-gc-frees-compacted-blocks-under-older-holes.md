# `gc` freed compacted blocks under 0.8.0's holes

A tester (a model) found it by upgrading from 0.8.0 with work in flight.

**How it showed.** After the upgrade and a `gc`, a block never filled, though the source returned whole.

**Cause.** Its only copy was in a chunk that the destination had cut afresh. An origin of version 1 pins no such chunk.

**Fix.** Each link node, as it starts, pins what is left of the roots that such origins name, until the site has no holes.

**Rejected.** Rewriting the origins would change every root that has them, at every site.

**Test.** The case of this name.
