# The packs are the index's only log

## The problem

A storage node confirms a chunk, a raised stamp or a seal only once it is durable, and must restart in
seconds with billions of entries. With packs beside an ordinary key-value store there are two logs, so
a put needs two fsyncs in order, and the two can disagree after a crash.

## Options

| Option | Built | Outcome |
|---|---|---|
| fjall with its journal | no | Two fsyncs per put. A trial before this project saw its replay reach 4.9 s and 206 MiB |
| fjall, ingesting one table per closed pack | no | Skips the journal, but raises and seals still need a log, and the open pack needs a second index in memory |
| Every change is a pack record; `lsm-tree` (fjall's engine) is a checkpoint of them | yes | One shared fsync, one thread, and one code path for writing, replaying and rebuilding |

The totals (bytes per pack, digests per range) and the replay position are one more key in the same
tree, so they are flushed atomically with the entries that they describe.

## What went wrong on the way

- **A new store looked like a lost index.** A rebuild gives every chunk the highest stamp seen, because
  compaction discards raises. A store with no checkpoint yet has no index either, so its first restart
  raised every stamp. The comparison with a plain map found it on its third case. Now the stamps are
  raised only if the pack numbers have a gap.
- **"In use by another node", now and then.** The tests passed eight times running, and failed in about
  one run in four when squeezed onto four cores. A child being spawned shares the folder's `flock`
  until it execs. The store now unlocks explicitly instead of relying on `close`.
- **A ballast file was not enough.** I guessed that giving up 2 MiB would let collection start on a
  disk that something else had filled. On a real 64 MiB tmpfs the sweep deleted its entries and then
  failed: compaction needs room for a pack's live half. It now punches dead records out first, which
  needs none. A configured capacity would never have shown this.
- **I expected merging to limit inserts.** Random inserts fell from 147,000/s at 3 million entries to
  about 80,000/s at 20 million. A profile put a third of the time in the memtable's skip list, under
  the writers' lock. That is still 1.3 GB/s of 16 KiB chunks, so I left it. The benchmark loads nine
  tenths in range order instead, and times only the last tenth as random.
- **Replay was one look-up at a time.** It now looks up each window of records on up to 16 threads. On
  the same tail at 305 million entries, a cold restart went from 6.4 s to 2.3 s. A warm one stayed at
  2.1 s, though I had expected it to gain too. The restart row of the density table is from before this.
- **Compaction fed itself.** During the 300-million run the pack numbers jumped by 17. A stream of raises
  keeps the newest pack mostly dead, so it was rewritten, which made a checkpoint, which woke the
  compactor. The newest pack is now left alone until the node is quiet or sweeps. The table's reseal
  and raise figures include that waste.

Looking entries up outside the writers' lock, and trusting the answer if a striped counter has not
moved, keeps disk reads out of the lock. The first version looked everything up twice.

## Memory at a checkpoint

Release 0.2.0 kept recent changes in hash tables, and at a checkpoint copied them into the tree's skip list to be
flushed. That held each change twice, and the peak at 30 million entries was 671 MiB. The changes are sorted by then,
so they now go straight into a table through the tree's bulk ingestion, with the ledger as its first key. The block
cache went from 64 to 16 MiB in the same step, since it only saves a copy from the page cache. The peak became 180 MiB,
and 201 once each change also carried its place in the log. Misses at 3 and 30 million entries, whose filters used
to fit in the cache, are up to 2.5 times slower.

## Look-ups waited for other people's writes

An answer may rest on another writer's unsynced record, so every look-up ended with a sync of the whole log. During
an import or a move there is always something to sync, and "do you have these?" waited for megabytes of unrelated
chunks. Each recent change now remembers where its record ends, and an answer waits only for the records behind it.
Skipping the sync only when nothing is found would have been simpler, but a batch that finds one old chunk would
still wait. The gain was not measured apart from the other changes in [the import's](import-protocol.md).

## Throughput

`cargo run --release -p flockshift-store --example throughput -- DIR`, in single runs on a 32-core AMD EPYC VM with ext4.
These are of an earlier release, at load averages of 70 to 160. Packed chunks are 16 KiB.
Puts are synced, and reads come from the page cache.

| Callers × chunks per call | Put MB/s | Put median / p99 | Get MB/s |
|---|--:|--:|--:|
| 1 × 1 | 31 | 0.4 / 1.6 ms | 1,400 |
| 16 × 1 | 114 | 2.1 / 7.2 ms | 9,600 |
| 1 × 64 | 281 | 3.5 / 6.4 ms | 2,800 |
| 8 × 64 | 655 | 12 / 29 ms | 5,300 |
