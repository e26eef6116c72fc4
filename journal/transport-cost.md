# What a chunk costs on its way to storage

## The problem

After [forwarding](forwarding.md), a copy at 10 Gbit/s still took 13 to 33 processor seconds for each GB, against a target of 9.
On 673 machines the storage nodes took 58% of all processor time. That entry suspected the store's one lock.

A profile with call stacks, sorted by who asked for the work, showed something else. It is of `bench/copy-cost.sh BIN 10gbit 800MB`:
4.6 GB missing, 110,000 chunks, 1.42 GB on the link. A stored byte crosses five TLS connections, so nodes sent 8 GB.

| Share of all nodes' time | Before | After |
|---|--:|--:|
| zstd in the link's coder | 17% | 17% |
| Checking: decompressing, packing again, BLAKE3 | 7% | 10% |
| Sockets, in the kernel | 13% | 14% |
| The cipher | 4% | 5% |
| Copies in our processes | 9% | 5% |
| The allocator | 10% | 5% |
| Waking threads | 7% | 9% |
| Searching the LSM tree | 4% | 0.5% |
| Writing packs to memory | 3% | 7% |
| The rest, no function over 1.5% | 26% | 28% |

Shares of a smaller whole rise. Writing packs also varies threefold between runs, with what the kernel pays for new pages.

**The roofline is about 3 s a GB here:** checking, the cipher, the sockets and the packs, which come to a third of the 8.8 s that the second column took.
On ext4 a storage node spent 28% of its time writing and syncing, which adds about 1 s a GB.

## How to measure on a busy machine

The machine had a load of 50 to 300 from other work, and no cycle counters. Three things misled me.

- **A starved source codes harder.** It never sees a fast link, and stays at level 9. The coder went from 17% to 32% of one run, and hid every other change.
  So I compared the nodes that do nothing but store.
- **On a large site, calls follow the clock.** One copy made 78,000 calls in 4 s, and 290,000 when load stretched it to 45 s. Its storage nodes' time rose from 34 to 118 s.
- **The same work costs up to half more beside other work.** Only runs that took turns within a minute are compared below. Each is one run, so differences under a tenth mean nothing.

## Six nodes a site

Each row adds to the one before, unless it lost. Cells are processor seconds for that copy.

| | Nodes that only store | All nodes | Calls |
|---|--:|--:|--:|
| Before | 10.5 | 48.4 | 37,000 |
| One pass to send, records opened in place, chunks left in their messages, and replies from the disk's thread | 9.3 | 43.3 | 40,000 |
| **New index entries stay in memory for 131,072 changes, not 32,768** | **7.6** | **38.9** | 40,000 |
| Lost: [bulk lingers in small sites too](transport-cost/small-sites-linger.patch), for 8 and 16 ms | 7.4 | 38.7 | 31,000 |
| Lost: that, in calls of up to 1 MiB | 7.8 | 41.5 | 22,000 |
| Lost: that, with 64 reads to a thread instead of 16 | 7.4 | 39.6 | 22,000 |

Halving the calls gained nothing, and the copy took 4.4 to 4.8 s instead of 4.05. A node that is called a thousand times a second has the code in its caches.

The index's gain is the offers. Each owner tells the two others of a write a second or two later, which is six searches for a chunk. They used to find it just moved to the tree.
The price is about 20 MB more on a node that is being written to, by the size of its tables.

### TLS records

rustls reads a socket 4 KiB at a time into a buffer that it keeps growing and shrinking. It allocates and copies each record once on the way out and once on the way in.
A chunk was also copied into its frame and out of it.

| In turn, at a load of 90 | Nodes that only store | The destination's link nodes |
|---|--:|--:|
| Before | 13.5 | 27.0 |
| Lost: [rustls over a 128 KiB read buffer, with larger writes](transport-cost/buffered-rustls.patch) | 14.0 | 30.5 |
| Lost: that, with threads caching blocks of up to 32 KiB | 13.1 | 25.7 |
| **Our own records, with rustls's handshake and keys** | **10.9** | **23.1** |

The last row has the other changes of its row in the table above. Only the replies were measured apart, below. The buffer trades system calls for one more copy, and every connection keeps it.

So `rpc/src/records` seals and opens TLS 1.3 records itself, through the interface that rustls offers for the kernel's TLS. This kernel has none of its own to try.
A frame is encoded straight into a buffer that fits a core's cache, encrypted there, and written by the caller's thread. The wire is unchanged, so 0.5.0 nodes need nothing.

This is the one place where we keep code that a library also has, and it is cryptographic. The gain of about a fifth pays for that only while the code stays small: no cipher, no key
derivation and no certificate is ours. Its tests have rustls at the other end, change keys from both sides, and flip a bit in every byte of a record. If rustls gains records in place, delete it.

### The whole copy

The link changed too before these runs, so not all of the gain is this entry's. The two builds took turns, ahead of other work at a load of 100 to 260.

| At 10 Gbit/s | Before | After | Target |
|---|--:|--:|--:|
| 11.6 GB missing, s | 11.4 | 6.4, 6.0 | 5 |
| Its processor seconds a GB | 10.8 | 7.7, 7.9 | 9 |
| The real flock's first night, s | 3.0, 3.1 | 2.2, 2.7 | 1.5 |

The earlier build's 20 to 33 s a GB were therefore mostly a busy host's. **Both times are missed.** The copy's 3.6 GB alone take 2.9 s of the link, and its 90 processor seconds 2.8 s of all cores.
Neither the buffered transport nor lingering shortened it. What fills the other 3 s was not found. In one profile of the real flock, on starved cores, half the time was the link's coder.

## A hundred nodes a site

Twelve VMs of 500 MB crossed between four link nodes a site: 69,000 chunks in about 4 s. Here a call finds its node asleep and its caches cold, and costs 0.2 to 0.4 ms.

| Processor seconds | Source's storage | Destination's storage | Calls, without offers |
|---|--:|--:|--:|
| Before | 12.7 | 21.1 | 78,000 |
| One pass, records in place, chunks left in their messages, and the index | 10.2 | 18.5 | 78,000 |
| The thread that did the disk's work sends the reply | 9.1 | 16.3 | 79,000 |
| A call leaves early at 1 MiB, not 160 KiB | 8.0 | 14.8 | 62,000 |
| **Offers gather for 12 s, not 5** | **7.0** | **14.7** | 66,000 |
| Lost: every wait doubled, which took 4.9 s instead of 4.1 | 6.1 | 13.5 | 46,000 |

The offers' row only moved its calls out of the measured time. By the code, a node of a 300-node site now makes about 4 a second instead of 16.
A third copy that a writer dropped is then missing for up to 40 s instead of 10.

A move with boots, `bench/sites/cost.sh BIN 100 move` with `SETTLE=25` to count its offers, gained less. With both builds running at once, storage nodes took 43 and 32 s, and all nodes 79 and 65.
It made 139,000 and 114,000 calls. That build also had the link's changes.

**The measured limit is two thirds to three quarters of the earlier time on storage nodes,** where the target for a large site needs under a third. The profile is flat after this.
What is left follows the calls, and those are link nodes × storage nodes × about eight a second, whatever they carry. The 673 machines had 32 link nodes a site, and eight larger ones should
make about a quarter of the calls. That is reasoned, and not measured.

### Reasoned, and not built

- **Answering look-ups on the connection's thread** would save the last wake-up. The LSM tree cannot say whether a search will go to the disk, and a slow disk would then stop the node's pings.
- **Link nodes that each serve a share of the storage nodes,** and pass chunks to each other, would make calls independent of their number. Every byte would cross one more connection, and a
  paused link node would hold up all the others.
- **The writer telling owners that all three have a chunk** ends an offer only if it covers every write for that peer.

## Found on the way

- **A long queue dropped releases.** It sheds jobs that nobody waits for, meaning third copies, but nobody waits for a release either. One copy made 122,000 claims and 108,000 releases.
- **A paused node held up every claim.** Nearly every piece has a chunk whose claim it keeps, and waited 2 s for it until the catalog found the node down. Claims now move to the next owner after
  1 s of silence, or 0.3 s for a guest and 2 s for bulk. A test shows that they move. The gain in time to running was not measured.
- **Bulk was hedged when every node was slow.** A repeat move of 164,000 chunks made 69,000 second reads. A node that keeps answering now has a second for a bulk call. The gain was not measured.

## Imports

[Pinning each request's pages](overtaking-holds.md#imports) had never been timed. These are the six Debian VMs, into five nodes on ext4, in turn.

| Seconds, and the site's processor seconds | First import | The same again | `--update` |
|---|--:|--:|--:|
| 0.5.0, two runs | 1.8, 1.6 (12.0, 12.4) | 0.43, 0.51 (0.7, 1.1) | 0.78, 0.87 (6.2, 6.8) |
| With the pins | 2.1 (14.1) | 0.52 (1.4) | 0.97 (8.8) |
| **Now, two runs** | 1.7, 1.7 (11.1, 11.7) | 0.54, 0.59 (1.3, 1.4) | 0.96, 0.86 (6.5, 6.7) |

An update no longer pins the leaves that its parent has, since the import pins the parent. It also reads the parent's map once for a request. The first import gained by the transport.
An import of data that the site has whole still waits for the catalog, and is about a tenth of a second slower. Answering before the pin would end that, but a receipt could then outlive its page.
