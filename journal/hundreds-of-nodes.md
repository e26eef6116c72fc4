# What hundreds of nodes cost

## What could be run

Everything here is processes on one 32-core machine, because no others could be had at first.
[Separate machines](six-hundred-machines.md) came later.

## Forming and idling were never the problem

The guess was that 500 mirrors of the membership would swamp the catalog. They did not: 608 processes
came up at the first attempt, and idled at 0.07% of a core and 27 MiB each.

## One disk under 600 nodes

The first import at that size took 47 s for 3 GB, and the next failed: the catalog did not answer, and the
client gave up on API nodes that were merely slow. Every node was syncing to one disk on a machine that
was already overloaded. Two things came of it. The client now leaves a silent node only for one that
answers, and the sweep keeps data in memory, which hides the cost of syncs altogether.

## Handshakes

A profile of a move at 160 nodes showed P-384 arithmetic. The certificate library's default curve was
not the P-256 that had been assumed, and a link node opens several connections to every storage node
when a first move starts. Keys are now P-256. Forming 600 nodes took 50 s before and 10 s after, but the
load and the disk differed too, so that is no measure of this change.

## Calls per chunk

| Nodes a site | Chunks that crossed | Calls to the destination's storage nodes | Per chunk |
|--:|--:|--:|--:|
| 80 | 19,500 | 760,000 | 39 |
| 300 | 305,000 | 9.3 million | 31 |

The same small move cost 35 processor seconds on 10 nodes and 244 on 1,000. Requests are batched by
node, but placement by hash gives a batch of a few hundred chunks about one for each node, so each
question becomes a call. By the code, a new chunk costs 11: look-up (3), claim, look-up again (3), write
(3), release. Owners then offer it to each other, up to 6 more. The rest was taken to be look-ups of base
chunks, asked about again for each clone whose leaf differs. That split is reasoned, not counted.

At 260 µs a call on the storage node, a full link would take 2.4 cores on each of 300 nodes. That is
affordable on real machines. On one machine it is the whole result: the 100 GB move ran after 32 s, with
bulk and boots competing for the same cores.

### Remembering confirmed chunks lost

If clones' repeated look-ups were the rest, a link node that remembers what the site has confirmed during a
job should remove a third of the calls. [The patch](hundreds-of-nodes/remember-confirmed.patch) does that.
A move of 40 VMs of 300 MB to 100 nodes, alternately, on a machine that was also running tests:

| | Calls at the destination, three runs | Its processor seconds |
|---|---|---|
| As it is | 992,000, 995,000, 908,000 | 287, 296, 229 |
| With the memory | 1,085,000, 1,019,000, 915,000 | 316, 320, 229 |

It saved nothing, so the guess was wrong, and why is not known. Repeated look-ups may already ride in calls
that new chunks cause. The next step is to count calls by method and kind of question, before another design.

### Counting first

With counters by method and kind, `bench/sites/cost.sh BINARY 150 move` moved 20 clones of 500 MB on two
missing bases. Both sites had 150 nodes and shared eight cores of a machine with a load of 100, so the counts
matter and the seconds only in proportion. Each column is one run, adds to the one before, and sent 48,000
chunks. Calls and questions are those at the destination's 146 nodes that do nothing but store.

| | Before | Shared calls, fewer offers, elders | Two owners, boot sets gathered, hash tables | Longer waits when slow |
|---|--:|--:|--:|--:|
| Look-ups, writes and reads, calls | 830,000 | 265,000 | 202,000 | 188,000 |
| Claims and releases, calls | 482,000 | 181,000 | 126,000 | 118,000 |
| Offers between owners, calls | 865,000 | 105,000 | 118,000 | 95,000 |
| **Calls for each chunk** | **45** | **11.4** | **9.2** | **8.3** |
| `have` questions | 1,943,000 | 947,000 | 678,000 | 596,000 |
| Claims | 239,000 or more | 128,000 | 92,000 | 85,000 |
| Processor seconds: storage nodes | 592 | 203 | 170 | 137 |
| The destination's link nodes | 146 | 70 | 63 | 56 |
| The source's storage and link nodes | 43, 91 | 47, 80 | 35, 75 | 32, 62 |
| Complete after, s | 126 | 52 | 51 | 48 |

The later columns also have other changes that were made to coding and pacing meanwhile. The changes
within a column were not measured apart. From the second column on, a call with a claim carries other
questions too.

The reasoned split above was wrong twice over.

- **Offers were the largest part,** 18 calls a chunk. A `have` that found its chunk was offered to the other
  owners as if it had been a write, even when it changed nothing. Now only a real raise is, and a large
  site gathers offers for five seconds.
- **Clones raced.** Ten clones' tasks each found a base chunk missing, each took credit and claimed it,
  and all but one waited and looked again. That is why remembering confirmed chunks saved nothing: they
  were not confirmed yet. Now one clone, the elder, goes first, and is the basis of the rest. Its sealed leaves
  vouch for their chunks, and their pages and changed chunks are coded against it. At first that included each
  clone's own data, for which the source read one of the elder's chunks to no purpose. A task whose leaves share
  nothing with the elder's now does without it.

What is left of the look-ups and lost claims is mostly the boot sets, which cannot wait for an elder.

### One call for many steps

Batching each step by itself looked hopeless on paper: with 32 link nodes, one of them has 9 claims a
second for one storage node, and five steps of 100 ms would be spent under credit. But the steps of
different pieces can share a call. So claims moved from a service of their own into the data path's message,
and each question has a time by which it must leave. The claim's is short, and writes and releases ride with
it. A link node's calls then follow the number of storage nodes and the clock, and no longer its chunks.

The runs above moved only 1,000 chunks a second, which is the slow end. With the later changes to boot sets, the same
move took 7.5 calls a chunk, 123 and 49 processor seconds, and 33 s. Eight clones of 8 GB that compress very well
crossed at 6,000 chunks a second and took **1.7 calls a chunk**, 0.5 of them offers: 606,000 calls for 366,000
chunks, with 209 processor seconds on the storage nodes and 96 on the link nodes. [Scale](scale-0.5.0.md) has
the runs on separate machines.

A process that makes few calls never waits, or a small job would pay the wait at each of a dozen steps.

The second look-up now leaves with the claim and not after it. That opens a race: look-up answered,
another fetch stores and releases, claim granted. The table therefore remembers releases for longer than
anyone waits for a claim, and a grant that follows one is looked up again. A test plays exactly that order.
Its first run failed for another reason: a client that had yet to read the layout claimed nothing.

### Reasoned, and not built

- **Asking only the claim's node** would save one more call in two. But when that node has been paused, the
  other two confirm chunks that it has not heard of, and they would cross again. Two "no"s are the least that
  prove a chunk unconfirmed.
- **Claims at the link nodes.** A piece has 64 chunks and a site may have 32 link nodes, so that is still a call
  for two chunks, with both ends on the scarcest processors.
- **Writing to one owner, which forwards.** It would cut a link node's traffic to a third, but calls between
  storage nodes batch even worse. It is the next step if link nodes' networks turn out to be the limit.
- **The writer telling owners that all three have a chunk** would end offers altogether. By the code, they
  are down to 16 calls a second for each of 300 nodes, whatever the rate.
- **Placing runs of chunks together** ends the problem, and also the exact index that needs no directory.

## The cost of an entry

With large batches (8 nodes, 8 clones of 8 GB that compress very well) calls no longer matter, and the first line
of the profile was the LSM tree's skip list: with its key comparisons, about a tenth of all processor time in both
sites. A new chunk is searched for about six times on each owner within seconds. Changes since the last
checkpoint now stay in hash tables, and enter the tree in order at the checkpoint. Together with asking two
owners, the storage nodes' time fell from 30 to 25 s for the import and from 46 to 39 s for the move. The
profile is flat after that, with no function of the store above 1.4%.

In the `density` example at 30 million entries, random inserts rose from 148,000 to 244,000 a second and raises
from 68,000 to 290,000, on a busier machine. The price is memory: the peak while inserting rose from 501 to 671 MiB.

## Tasks that were too large

A task is sized by how much the ones before it lacked. Among clones that lack 2%, that is a whole branch, and
a branch of a disk's own data is 1 GiB for one link node. A 3 TB flock has about a hundred such branches, and they come
last. This was found by reading, and no run here was large enough to show it. A link node now does 128 MiB
and hands back the rest. Smaller tasks throughout would have made a walk with few changes wait on round trips.

## Learning what is missing

3 TB with 0.1% changed took 20 s, because the job's node looked up all 716,000 leaves below the changed
branches at three owners each, and the link nodes then did so again for those that differed. It now compares
a branch with the sealed branch of its basis and hands the differing leaves on, 16 branches at a time. The same
run takes 8.1 s on eight shared cores, with no function above 3% of the profile.

## Other work at 150 nodes

Processor seconds of the storage nodes, from the same script, before and after.

| | Before | After | |
|---|--:|--:|---|
| Import of the flock | 73 | 41 | Offers fell from 118,000 calls to 29,000 |
| Import of its next night | 61 | 29 | |
| `verify` | 58 | 12 | It checked a base once for each clone. It now checks all disks' leaves at one place together |
| A wiped node's repair | 2 | 2 | Under a second |
| Removing a dead node | not run | 4 | Healthy again after 1.2 s |
| A collection cycle | 36 | 36 | Not changed |

A cycle has every node deliver marks to every other, so the first one probably spends most of that on 22,000
handshakes. That is a quarter of a second for each node, once, and was left alone.

A link node opened its connections inside its first move: four or five to each storage node. At no more than the
0.8 ms an end that the cycle's figure implies, that is up to a second on one core at 300 nodes. It now opens
them when it starts. On shared cores the difference was lost in the noise (running after 19.9 and 19.5 s).
