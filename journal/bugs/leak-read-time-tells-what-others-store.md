# A read of an arriving disk tells whether the destination holds given bytes

Open, and stated in [the manual](../../docs/api.md). Found by the model that measured [timing between projects](../timing-between-projects.md).

**How it shows.** A project puts guesses at another's data on a disk, moves it, and reads each guess at once. On a link of 80 ms, right guesses took
a median of 10 ms and wrong ones 117 ms. The right one was faster in 97% of pairs, and in 44% when the neighbour held other bytes.

**Cause.** Projects share chunks, so a read crosses the link only if no project has the chunk at the destination.

**Why it stays.** The brief demands that nothing which the destination holds be sent. A guess that it lacks cannot be answered before it has crossed the link, and one
that it holds never crosses. So only a pretended crossing could make the two look alike.

| Way to hide it | What it breaks |
|---|---|
| Delay each held read by a round trip | It passes the case and closes nothing. A guess of many blocks still takes its length over the link's rate, or no time. So does a transfer's end |
| Also charge held bytes to the link | A project can measure the link's spare room with a second transfer, so the link would have to idle. That is sending them, in all but the bill |
| Salt fingerprints by project | Each project sends every common base again, against the brief. [A draft](../unfinished/private.md) does this |
| Share only declared base images | Still sends bytes that the destination holds, and is a new feature |

A guess must be the exact bytes of whole blocks, so encryption inside the guest ends it.

**Test.** The case of this name.
