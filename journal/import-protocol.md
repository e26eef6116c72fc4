# How an import talks to the site

## The problem

An import has to be fast, resume, survive the loss of any API node, and keep projects apart, all at
once. The last is the awkward one: "do you have this chunk?" tells a customer what another has
stored, and "use the chunk with this fingerprint" lets them read it.

## Options

| Option | Why not, or why |
|---|---|
| Stream raw bytes and cut at the server | Simple and leaks nothing, but sends all 5.5 GB of the real flock where 639 MB is new once compressed, and puts all hashing on the link nodes. Not built |
| Ask by leaf fingerprint, upload whole spans | The first plan. Sibling VMs hold the same packages at other offsets, so their leaves differ while their chunks match. Not built |
| Offer the leaf page, upload only the chunks asked for | Chosen. The page is a thousandth of its span, so offering it costs nothing more |
| Keep the import's state on one node | That node becomes the limit and a point of failure |

The server keeps nothing. What it has confirmed comes back to it under a MAC: a receipt for a
sealed page, a voucher for a chunk, a grant for a read. Resuming needs no code, because the second
attempt's offers find seals.

## Projects

A limited credential is never told what the site has, so it would upload everything each time and
could not resume. A table of who has shown which leaf would be as large as the index. Instead the
server stores a *witness*: an ordinary chunk whose bytes are a MAC of the project and the leaf.
Nothing refers to it, so collection removes it. If the witness is there, the project has shown those
bytes and may be told the truth about them.

Timing still leaks: a copy of data that the destination holds ends sooner. The docs say so.

## Speed, and a wrong guess

The first version ([span_at_a_time.rs](import-protocol/span_at_a_time.rs)) asked the storage nodes
separately for each span, and looked a shared chunk up on both passes of every span that held it.
The servers used twice the client's CPU, with the index's skip list at the top of their profile, so
I expected vouchers and one call for four spans to halve that.

| Real flock, 4 cores | Wall | Client CPU | Servers' CPU |
|---|--:|--:|--:|
| A span at a time | 10.9 s | 12.9 s | 23.5 s |
| Batched, with vouchers | 9.7 s | 12.6 s | 21.3 s |

One run each on a busy machine, so the gain is a tenth at best. Most look-ups must be for new
chunks, which no voucher saves. I kept it because it also lets a limited project skip chunks that
repeat within one import, and sends a large site a quarter of the requests.

The target was three times the fastest peer. It is met against restic and casync, and missed against
borg with its fixed chunker, where the gain was then 1.3 to 2.2. The limit
is CPU: 34 core-seconds cannot take under 8.5 s on four cores, and the target is 6.4. About 13 of them
go on storing three indexed copies of small chunks, where borg stores one copy of 1 MiB chunks. An
untried step is to send chunks unasked after a run of all-new spans, which saves one look-up each.

A second look, on five cores, found no large item left. Of about 28 core-seconds, zstd takes 5 (compressing at
the client, and unpacking to verify at the site), hashes 3, copying in user space 2, and the kernel 9, on
sockets, wake-ups and three copies' files. Three small changes went in: AVX2 for the chunker's hash, no more
cutting threads than cores plus two, and no request for a span that the import has stored already. Together
they changed nothing measurable: 6.6 and 7.4 s against 7.2 and 6.1. Three times borg is 4.2 s, or 21
core-seconds, and the three copies alone keep this disk busy for 2.4 s. On a real site those copies are on other
machines, and the client's own 10.6 core-seconds would allow 2.1 s.

## A third look

The second look was wrong that nothing large was left. Grouping a profile's kernel time by system call, instead
of by function, showed these:

| Cost | Core-seconds | What was done |
|---|--:|---|
| `SEEK_HOLE` for every span, which walks to the end of the run each time | 2.3 | Long runs are remembered. The images were on tmpfs, where this costs most |
| Page faults in the client, which kept each span until it was stored | 1.3 | A span is let go once its chunks are compressed, and read again if the site asks twice |
| Page faults at the site, which kept every chunk unpacked after verifying it | 2.8 | It verifies in one scratch buffer, except in an update. The allocator has [fewer arenas](memory.md) |
| Copying records before writing them, and their checksum without AVX2 | under 1 | `pwritev`, and the chunker's XXH3 library |
| Offers waiting for the sync of other batches' chunks | idle cores | [The index](index.md) knows which records an answer rests on |

In one pair of runs the whole fell from 28 to 21 core-seconds. The same work took 12 to 21 as the machine's other
load changed, so only runs in turn compare. Against borg, nine such pairs gave 2.4 to 3.2 times, with a median of 2.6.

What did not help:

| Tried | Result |
|---|---|
| zstd with longer matches or a smaller table | A first pass showed a quarter less time, and three more showed that to be noise |
| zstd level -1 | 7.5% more bytes in each of three copies, for a gain within the noise |
| 64 KiB of read buffer under the nodes' TLS, and 512 KiB of write buffer | The site's CPU was 6.8 s before and after, as medians of four runs |
| Reading spans into reused huge pages | 2.4 to 2.5 s, against 2.3 to 2.5 |
| Up to 48 batches in flight | On 32 cores a disk offered what its sibling was still sending: 661 to 696 MB instead of 640. The limit is now 24 |
| Comparing a span with its sibling's instead of hashing it | Not built: 36% of the data is in such spans, which is under 0.4 core-seconds of hashing |

### The limit

This is the profile of a run that took 2.3 s and 12.6 core-seconds, when borg took 6.4 to 7.2 s.

| Core-seconds | |
|---|--:|
| Compressing 2.3 GB of distinct chunks | 2.7 |
| Reading, cutting and hashing 5.5 GB | 2.0 |
| Unpacking and hashing at the site, to verify | 1.1 |
| Sockets, TLS and copying, for one upload and three copies | 2.3 |
| Allocation and page faults | 1.2 |
| Writing, syncing and indexing three copies | 1.2 |
| All else, none of it over 0.3 | 2.1 |

The first three rows cannot go without giving up bytes or verification, and alone would take 1 s on six cores. So
three times is not ruled out, but the rest is spread thinly. A plain `cp --sparse=always` and sync is only 3.1 to 4.0
times as fast as borg here. borg imports on one core, so the ratio also follows the number of cores.

In three later turns on six shared cores, release 0.2.0 imported the real flock in 4.4, 6.2 and 8.5 s, and exported it
in 4.6, 6.2 and 7.4. The code that followed it took 3.8, 3.8 and 3.9 s, and 3.5, 2.6 and 2.8.

## Holes

Skipping spans that are all hole was not enough. A 4 TiB file with 2,000 pieces of 64 KiB cost 12.6 s
of system time, as the kernel filled its cache with the zeros around each piece. Reading only the
data within a span, with read-ahead off, made that 0.9 s.

## Failing over

Requests have no deadline, and the client pings their node instead. At first a ping unanswered for
1.5 s meant "dead". On an overloaded 300-node site every node was that slow, and an import gave up
with nothing broken. Now a request leaves a silent node only for one that answers.
