# A segment names the flush log that it needs

## The problem

Small flushes are durable only in `journal.flushes`, which lies beside the folder `journal`. Two more files beside it said that the log was needed.
An operator who moved only the folder lost all three, and the disk came back with 40 flushed blocks stale and `status` `ok`.
An old `journal.flushes.spent` from a backup did the same.

## Options

| Option | Cost | Outcome |
|---|---|---|
| Move the log into the folder | A migration of a file that may hold the only copy of a flush | Mends that one mistake. Copying only `*.segment`, or putting an old log back, still passes |
| Move only the marker into the folder | None | The same |
| Sync each segment's mark at each flush | Two syncs for each flush, which is what the log was made to avoid | Lost |
| Record the log's use in the catalog | The catalog on the data path | Lost |
| The mark of each segment names the log | 8 bytes, and a new version of the format | **Chosen.** What needs the log says so itself, so no file can go missing apart from it |

A segment is always synced once before the catalog lists it, and the note rides in that sync. Only a segment that is older than the node's log pays,
with one flush of two syncs. Guest writes get no new sync.

The note is a sector number. Each log counts from a random multiple of 2⁴², so the number also tells one log from another, but for one chance in two million.
Each later sync of the segment moves it up, so a copy of the right log from before that sync is noticed too.

A segment that never used the log is no longer put in doubt with it. In 0.9.0 a lost log cost every segment of the node.

## Segments of 0.9.0

They have no note, so `older_log.rs` reads the two old files for them, and deletes the marker once none needs the log. Nothing is rewritten.
`Stopped::older` in the service's tests makes such a folder, and takes it through the same damage.

## Left

- A folder of 0.9.0 that loses all three files before its first start under this release is not noticed.
- All of a segment's nodes can go back to an earlier instant of the same segment, log and all. With its host down, nobody is left who knew of the later flushes.
