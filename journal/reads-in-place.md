# Reads in place

## The problem

Every read on a storage node went to a thread that may block, and searched the index there, even if its chunk was in the page cache.
A cold scan also read each pack from the disk on all three owners, since each served a third of the chunks and the kernel read ahead over the rest.

## The design

- **A table of places.** The index's library has no read that refuses to wait. So each folder keeps the places of the 262,144 chunks that it
  last wrote or read, which are those that the kernel may have. With a place, `RWF_NOWAIT` reads on the connection's own thread.
- **A guard for stalls.** A miss under `RWF_NOWAIT` still queues its request, and a full queue would block. No such read is tried once the disk has had work and finished none for 20 ms.
- **All of a call's reads start at once,** and packs are opened with no read-ahead. A thread used to read 16 chunks in turn.
- **A client keeps to one owner for a chunk,** by a hash of its own, so that it finds the copy that it warmed. Different clients still spread a hot chunk.

`cachestat` would start no I/O, but it counts pages that are still being read, and a read of those waits. It was not built.
