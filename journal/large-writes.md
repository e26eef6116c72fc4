# Large writes go straight to chunks

## The problem

A sequential write crossed the network and reached the disks three times as it was, and three more times compressed.
For data that compresses to half, that is 4.7 bytes for each byte, and the floor is 1.5.

## Options

Only the last was built.

| Option | Why it lost |
|---|---|
| Journal as before, and delete the segment before it is written back | It saves the disks, but not the network |
| Put each write's own chunks in the map | Every write's ends would be cuts, and about two chunks in 32 would match no import |
| **Store the chunks that the fold will cut, and journal the ends** | The data is cut and hashed twice |

An entry keeps its bytes in the host's memory, so reads and folds do not know the difference. A fold only skips the puts.
A test checks that its chunks are an import's. Recovery fetches the chunks and goes on with plain entries.

A put waits for a sync, and an append does not. So a disk takes this path only with 2 MiB under way. That limit is reasoned.

## Keeping the chunks

A fold's hold may expire, since the fold can run again. This one may not. But a dead host's hold would then stop all collection,
also on a full site whose `stop` needs the room. So anyone may fence the journal, raise the stamps of what it names, and move the hold.

That leaves a host which was only paused, and has a put under way at the old floor. The renewal changes the ticket, so that host
learns the floor before it can confirm anything, and stores those chunks again. `names_model.rs` finds a lost chunk when any
of six rules is left out. Of the shipped code it drives only `moved`.

## Gain

Single runs of 1 MiB writes at depth 8, on a busy machine. Trust the bytes and the processor time.

| | Before | After |
|---|--:|--:|
| Disk bytes for each byte | 4.7 | 1.7 |
| Processor ms for each MiB | 15.7 | 10.2 |
| MiB/s | 158 | 388 |
| MiB/s of real files through `qemu-img convert` | 136 | 381 |

## Costs

- Until its fold, such a write is as safe as any chunk: two synced copies when it is answered, and the third soon after.
- A host that is cut off from the catalog, has the hold and is idle for a minute has its segment fenced. Its next write waits for the catalog.
- The janitor's decision to renew, and recovery with a lost named chunk, have no test.

## A loss that this caused

I assumed that a fold ends an entry's life. A backup of the catalog does not know of later folds, and reads the same segment from further back.
After a fold, `gc` and a restore, the journal ended silently at a chunk that had been overwritten and collected, and later flushed writes were gone.

| Fix | Result |
|---|---|
| Pass over a lost entry that later ones overwrite | Built first. It misses an entry that is only partly overwritten |
| Pin a map of every named chunk | Not built. It is exact, but adds pages to each fold, and the loss of a stale chunk would be reported as damage |
| **Keep the floor while the segment is listed** | A slow writer keeps a segment for days, which would stop collection. So one with names is replaced after a minute |

A renewal stamps the folded names too. It also records where the journal ended, since another copy may be longer by an entry that was never acknowledged.
Recovery stops before such a name, where it would have called the disk damaged. No test makes that longer copy.
