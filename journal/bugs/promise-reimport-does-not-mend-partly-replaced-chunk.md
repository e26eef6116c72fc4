# Importing again did not mend a chunk that an update had partly replaced

A tester (a model) found it.

**How it showed.** An update replaced some blocks of a chunk, and its map kept the rest as slices of that chunk. The earlier snapshot was deleted, and every copy of the chunk was lost. Importing the newer image again mended nothing.

**Cause.** The chunk's hash covers the replaced blocks too, and the newer image does not have them. Nothing else said what the slices held.

**Fix.** An update's leaf names its twin: the leaf that the client offered, which is what any import of those bytes cuts. Once a damaged leaf's twin is whole at the site, it takes that leaf's place.

**Rejected.** Storing whole chunks at each update costs up to 128 KiB for a change of 4 KiB, which the manual rules out. A digest of the whole disk would be the client's word, and would mend no later snapshot. The catalog's records of twins are lossy by design, and keeping them takes one for each leaf.

**Wrong guess.** The first attempt gave up because a hash for each slice seemed necessary. One for each leaf is enough.

**Cost.** A new version of leaf, 32 bytes longer.

**Left.** Leaves that 0.8.0 stored name no twin, and a fold that rewrites a leaf drops it. Those need the image that had the whole chunk, or a paired site.

**Test.** The case of this name.
