# A read of an arriving disk tells whether the destination holds given bytes

Open, and stated in [the manual](../../docs/api.md). Found by the model that measured [timing between projects](../timing-between-projects.md).

**How it shows.** A project puts guesses at another's data on a disk, moves it, and reads each guess at once. On a link of 80 ms, right guesses took
a median of 10 ms and wrong ones 117 ms. The right one was faster in 97% of pairs, and in 44% when the neighbour held other bytes.

**Cause.** Projects share chunks, so a read crosses the link only if no project has the chunk at the destination.

**Why it stays.** A held chunk would have to wait a round trip too, which would slow the very boots that sharing speeds up.

**Test.** The case of this name.
