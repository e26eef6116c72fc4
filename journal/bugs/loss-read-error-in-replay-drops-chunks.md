# A read error during a replay lost chunks

Found by a model that read the code, and left over from `loss-passing-read-error-deletes-every-copy`.

**How it showed.** Three nodes started while reads of their packs gave EIO. The snapshot was gone for good, though no disk had lost a byte.

**Cause.** The replay read such sectors as zeros and went on. The next checkpoint passed them, and the pack, which seemed to hold
nothing, was deleted.

**Fix.** Each unread stretch is noted in a file before any checkpoint. Its pack is neither compacted nor punched, and the stretch is
tried every 10 s. Once it reads, its chunks and raises are written again at the end of the log, at the highest stamp and without
seals. Since all owners may have missed the same raise, the node sweeps nothing until the bound has passed the generation that it
started in, as one without its peers' stamps does.

**Test.** `cases/storage/loss-read-error-in-replay-drops-chunks.py`.

**Not taken.** Refusing to start, which would keep a node down for one bad sector. Holding the checkpoint back, which would make
each later start replay more.

**Cost.** A pack with a sector that never reads keeps its space until it is deleted by hand, and its node skips two sweeps after each start.
