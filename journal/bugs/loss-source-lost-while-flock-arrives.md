# A flock whose source is lost while it arrives cannot be completed

Open, and stated in [the manual](../../docs/failures.md#more-than-one). A model listed it from that page. It takes more than one failed node in a site, so it breaks no promise.

**How it shows.** `move` hands a flock over, a client writes and flushes at the destination, and every node of the source dies. The flushed block
still reads back, but an export had not ended after 40 s. If the source never returns, the writes lie on a disk that has gaps for good.

**Cause.** A flock starts before its data has crossed, so for a time the source has the only copies of some blocks.

**Why it stays.** No fix is possible: bytes that never left the source cannot be had without it. `move --when complete` waits for them, and gives up the early start.
Otherwise `promote --force` goes back to an earlier snapshot and sets the arriving flock aside, where it becomes whole if the source returns.

**A like limit.** A write counts once two nodes have synced it, so losing both disks before the third copy is made loses it. Waiting for three
would stop a site of three storage nodes whenever one is down. This has no case.

**Test.** The case of this name, whose control uses `--when complete`. `a_flock_that_a_promotion_set_aside_is_whole_once_its_source_returns` covers the return.
