# The NBD server: one task per connection, and a task per request only when it must wait

## The problem

A cached read should run at 0.8 times the speed of qemu-nbd on a local file or better. A cached read
is a map look-up and a reference count, so what it costs is the server's own overhead: task switches,
system calls and copies. Yet a read that misses may wait minutes for the link, and must hold up no other.

## Options

1. **A task for each request.** The usual shape, and the simplest to reason about.
2. **All requests as futures inside the connection's task.** Rejected unbuilt: while that task is
   blocked on a full socket, its half-finished writes are not polled, and they may hold what other
   connections and a cut are waiting for.
3. **Poll once on the connection's task, and spawn only if that does not finish.**

Both 1 and 3 were built, with the same batching of replies into one `writev`. Option 1 is
`nbd-server/task-per-request.patch`. They served constant bytes (`nbd-server/memory.rs`) to fio's nbd
engine over a Unix socket. qemu-nbd 7.2 read a file in the page cache, so it does more work, and is
here only for scale. Three interleaved runs of 2 s, on 32 cores under a load average of 120. Requests a second:

| | Poll once (3) | Task each (1) | qemu-nbd |
|---|--:|--:|--:|
| 4 KiB random, 1 in flight | 40,000 to 42,100 | 42,700 to 50,800 | 15,300 to 22,800 |
| 4 KiB random, 16 in flight | 69,100 to 80,200 | 46,400 to 56,700 | 22,100 to 25,900 |
| 1 MiB in order, 4 in flight | 1,950 to 2,000 | 1,670 to 2,050 | 490 to 600 |

I expected option 3 to win most with one request in flight, by saving a wake-up. It lost there, by up to a
fifth. I did not find out why; tokio runs a newly spawned task next on the same thread, so there was
probably no wake-up to save. It wins by about 1.5 times at QEMU's depth of 16, which is why it ships.

## Smaller choices

- **One part per structured read.** Holes inside a read are sent as zeros, and only a read that is all
  hole is sent as one. This was reasoned from QEMU reading each part's header separately, not measured.
- **A write's data gets an allocation of its own.** Slicing it from the input buffer would save a copy of
  small writes, but a 4 KiB write kept in a journal would then pin 64 KiB that nobody counts.
- **An oversized write ends the connection** after its error is sent. Finding the next request would
  mean reading up to 4 GiB.
- **Reads are dropped when a client leaves, and writes are finished.** The agent counts a client as
  connected until its last write has landed, and a read stalled on a cut link must not block `stop`.
