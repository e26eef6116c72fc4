# What hundreds of nodes cost

## What could be run

The plan was 600 and then 1,000 machines. None could be had, so everything here is processes on one
32-core machine. `flockshift synth` can upload one flock from many machines, and was written for that
plan. That has been tried only from two processes on one machine.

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

## Calls per chunk: the open bottleneck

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

### Not built

- **Answer the second look-up with the claim**, and release the claim with the write, at the first
  owner. That saves 2 of the 11.
- **Linger before sending a bulk batch.** One link node asks one storage node about 130 things a second,
  so it takes 50 ms to gather six, at each of five steps, some of them while link credit is held.
- **Place runs of chunks together.** That ends the problem, and also the exact index that needs no
  directory.
