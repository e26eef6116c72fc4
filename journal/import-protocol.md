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
borg with its fixed chunker, where the gain is 1.3 to 2.2 (figures in docs/importing.md). The limit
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

## Holes

Skipping spans that are all hole was not enough. A 4 TiB file with 2,000 pieces of 64 KiB cost 12.6 s
of system time, as the kernel filled its cache with the zeros around each piece. Reading only the
data within a span, with read-ahead off, made that 0.9 s.

## Failing over

Requests have no deadline, and the client pings their node instead. At first a ping unanswered for
1.5 s meant "dead". On an overloaded 300-node site every node was that slow, and an import gave up
with nothing broken. Now a request leaves a silent node only for one that answers.
