# Replication: versions, missing copies and health

## One version for all partitions

**Problem.** A acknowledges a write, is wiped, and catches up from B and C before the write reaches them. B then
acknowledges, and the writer counts two copies where there is one.

| Option | Why not |
|---|---|
| A number for each partition, in the catalog | A restart rewrites 41 to 4,096 of them, and every answer must carry one for each chunk |
| The highest version among the peers, plus one | Unsafe. The old process may have acknowledged at a version that no peer had seen, and the new one can pick it again |
| The writer asks A again after B's answer | One more round trip on every write |

Chosen: one pair (layout, epoch) for the site, carried on every message and kept as a maximum, like a Lamport
clock. A starting node takes its epoch from the catalog's tick, which never conflicts, so hundreds can start
together. Nothing is stored, since a restart raises the version anyway. The price is that a restart anywhere
makes each client repeat the calls that it has open, once. These options were reasoned about, not built.

## Health without a scan

**Problem.** `healthy` must mean that every chunk has three copies. A writer returns on two, and may die before
the third is sent, so writers cannot be the ones who keep count. Comparing digests is cheap, but under load they
never match.

Chosen: each node lists what it wrote until the other owners acknowledge it, and falls back to comparing whole
partitions when the list is lost or too long. Health is then the sum of the lists. Two details were needed:

- Under load the lists are never empty. `status` flushes them, and counts only what was written before it asked.
- A chore moves from one node's list to another's, and one pass over the nodes can miss it. `status` makes two.

Offers were first sent four times a second. By arithmetic that is about 330 calls a second at each of 300 nodes,
a third on top of its writes at 10 Gbit/s, so they now go once a second.

## When "no" counts

Requiring a catch-up from *every* other owner would leave a site that restarts with one node missing unable to
call any new chunk absent. Requiring only the live ones would let a wiped node deny what a dead peer has. A file
written at the first catch-up tells the two apart. A rolled-back disk *and* a dead peer can still give a wrong
"no". That is two failures, and nothing is deleted on a "no".

## What went wrong

- The first client treated "I am still catching up" as a final answer. A call made just after a whole-site restart
  held on to it and timed out, in 11 runs of 12, though the nodes were ready within moments. It now asks again.
- A put cost 790 to 1,360 µs of CPU at 30 nodes against 330 at 5. The guess was small batches and many syncs.
  Wrong: there were 0.15 calls a chunk, and `perf` put 49% of all samples in the kernel zeroing pages, on page faults
  from mimalloc's per-thread heaps. Turning off its huge pages and bounding the threads that compress and read
  brought it to about 340 µs. The machine was too noisy to say how much each of the two did.
- A second sending timer to build larger batches was dropped on arithmetic. With 96 MiB in flight over 32 link
  nodes, each has about 100 chunks for 300 nodes, and no wait makes a batch of that.
- Repair that makes way for guests is slow against writers that do not. With three clients writing and reading
  flat out on a loaded machine, a wiped node with 0.6 GB took 27 s. With no guests, 0.4 GB takes under a second.

## Do the tests notice?

Each of these guards was removed in turn, and a test failed each time: equal epochs, the unsure "no", offers,
invitations, offering before deleting, waiting for receivers, and verifying repaired copies.
