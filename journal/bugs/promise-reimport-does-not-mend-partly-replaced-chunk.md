# Importing again does not mend a chunk that an update partly replaced

Found by a tester, a model. It is open.

**How it shows.** An update replaces some blocks of a chunk, and its map keeps the rest as slices of that chunk. The earlier snapshot is
deleted, and every copy of the chunk is lost. Importing the newer image again mends nothing.

**Cause.** The chunk's hash covers the replaced blocks too, and the newer image does not have them.

**Why no fix was found.** The chunk cannot be made again from that image. The map could be pointed at the image's bytes instead, but nothing
that is stored says what the slices held: the one hash needs the missing blocks. So the site could not tell that image from another
that differs just there, and a snapshot would read back wrong. Storing whole chunks at each update would prevent it for new snapshots,
at up to 128 KiB for a change of 4 KiB, which the manual rules out. A hash for each slice would be a new format of map, and no help to those stored.

**Way out.** Import the earlier image, which has the whole chunk, or let a paired site supply it. Otherwise delete the damaged snapshot
and use the new import.

**Test.** `cases/promise-reimport-does-not-mend-partly-replaced-chunk.py`, expected to fail.
