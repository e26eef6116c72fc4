# Holding QEMU back until the whole flock is ready

## The problem

QEMU ends a migration by itself, and pauses its guest, as soon as what is left would cross within
`downtime-limit`. A flock must pause at one moment that we choose. An idle guest that is ready early
would otherwise stay paused until the busiest is, which can be minutes.

An earlier study held QEMU by leaving the tail of each pass unread. That depends on the guest writing
something between two of QEMU's looks at it. An idle guest paused early in 9 of 9 runs with fixed rounds, and in 1 of 8
with the best timing found.

## Options

| Option | Outcome |
|---|---|
| `downtime-limit` 0 | By QEMU's source, it then never collects written pages again, and ends when the first pass does |
| The least limit, and slow reading | A guest that wrote nothing since the last look still ends. This is the study's result |
| `pause-before-switchover`, then cancel and begin again | A short pause each time, and a whole pass of memory read again. Not built |
| Shared memory, scanned by the agent | No stream to hold, but the last scan is inside the pause: 35 ms a GiB on four threads in the study |
| Writing into the guest's memory to keep a page dirty | Needs a test interface of QEMU and a page that the guest does not use. Not built |
| `switchover-ack` | Made for this, but only from QEMU 8.1 |
| **An empty block dirty bitmap** | Chosen |

With the `dirty-bitmaps` capability, QEMU counts every bit of every named bitmap as a byte left to send, and without
post-copy sends none until the end. So a bitmap on a 4 GiB `null-co` node is 8 MB that never shrinks. With a limit of 1 ms and
`max-bandwidth` at 4 GiB/s, QEMU's threshold cannot pass 4.3 MB. It goes on collecting and sending pages for ever, and only
as fast as we read. To release it we `stop` the guest and raise the limit. The parser drops the bitmap's sections, so
the destination knows nothing of it.

The hardest case is a machine with nothing to boot. Read flat out for 1.5 s, it made 2,212 passes and stayed running. From `stop` to the
end of the stream took 12 ms and 136 kB, and `cont` worked afterwards.

## What else we learnt

- QEMU recomputes its threshold only every 100 ms, which could add that much to the pause. QEMU has been
  blocked on its socket for the last round's two round trips, so it recomputes at once, but [only a limit that is raised by then counts](live-pause.md).
- Raising the limit [does not release an idle guest of a few GiB](bugs/promise-idle-guest-of-a-few-gib-pauses-and-cannot-be-drained.md), whose rate is too low for any limit. A spell at a limit of 0 does.
- The stream does not mark passes. A round therefore reads until `dirty-sync-count` has risen by two: the first rise is after the round
  began, and the second shows that nearly all of that pass has been read.
- `auto-converge` cannot be switched on during a migration, but its bounds can change. It starts at 1%, and slowing a guest sets 50%.
- QEMU flushes each NBD disk again as it ends the stream, even with nothing written since `stop`. We first hung up on it once the disks were
  detached. Small guests always won that race. Two of six Debian guests lost it in their first move, and waited for ever. The move
  failed after its 6 s, as it should. A parked guest's flush now succeeds, and its connection stays until a launch takes over.
- QEMU dials a disk again only at its next request. For a disk that the guest had not touched since its last move, that was the flush inside `stop`,
  and by then the ending launch took no new connections. Every second move of the Debian guests failed so, and the tests, with one busy disk each, saw nothing.

## From QEMU 9

The bitmap leans on an accident of QEMU's accounting. The source of 10.0 collects written pages only while *everything* left is under the
threshold, so no round would ever end. Those releases have `switchover-ack`: QEMU does not finish until the destination says so on the return path, or the guest is paused.

- We never say so. We write the return path's closing message as soon as QEMU connects, which ends its listening thread without an error. Otherwise QEMU would wait for that
  message before it closed the stream, and the end of the stream is how we know that the devices' state is whole. The parser drops the two commands that open the path.
- QEMU collects again when less than its threshold is left, and derives that from how fast we read, which between rounds is not at all. `avail-switchover-bandwidth` fixes it at 64 KiB.
- **Any pause releases this hold,** such as one on a disk error. QEMU would finish, the agent would resume the guest, and the move would later deliver a guest from the past.
  So the pause first asks whether the migration is still active, and the move fails if not. The bitmap has no such case, which is why 7 and 8 keep it.
- **`auto-converge` must stay off.** We first left it on, and every test passed. Then a move by hand over a very slow link froze its guest for good. With that capability, QEMU 10 has a timer that collects written pages
  if 5 s pass without a collection. It holds the big lock while it waits for one that the migration thread holds, which is blocked on the socket that we are not reading. So these releases cannot slow a guest, and its move fails instead.
  `dirty-limit` needs KVM's dirty ring, and pausing the guest in slices would release the hold.

Tests move a guest from 7.2 to 10.0 and on between two of 10.0, beside one that has nothing to boot. No release between them was run.

A guest with `cpu_model = "Nehalem"` kept that model at a host whose default is another. A paused guest's clock is stepped through its guest agent, but only if it lags by more than twice
the agent's round trip: the new time is stale by its way in, and must not set the clock back.

## The pause could hang under QEMU 9 and later

A test of an idle guest failed once, with the move "interrupted". Those releases end the stream as soon as the guest stops, and hold their big lock meanwhile. The agent read on only after QEMU had answered `stop`
and one more command. If the socket was nearly full, each waited for the other until the pause's 4 s were up. If it was quite full, QEMU was already waiting without the lock, which is why busy guests never showed it.

A script that stopped an idle guest 2 ms to 1 s after a round hung in 3 of 24 tries, all at 20 or 30 ms. With the stream being read it hung in none. With those releases the agent reads on before it sends `stop`.
