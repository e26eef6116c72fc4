# Misses on large disks

## The problem

On [565 machines](six-hundred-machines.md), 50 VMs of 60 GB took 28 to 34 s to boot after a move, against 2.1 s from local
files. A tenth of a boot's 1,700 reads are outside its profile, in files from all over the disk. Each such file cost a
trip for its leaf, one for its first chunk, and often one for the rest. Small disks had hidden the first, since their whole map
comes with the boot set.

The work was done on a smaller cluster: 9 link nodes of 4 cores a site, 5 Gbit/s, 80 ms and the same 3 TB flock. Each figure is
one run, and several changes often came in one build. `flockshift_link_step_seconds_total` was added first, to see where a fetch waits.

| Step | Running, s | Seen |
|---|--:|---|
| First version, 240 storage nodes and the hosts on 60 cores | 55 to 60 | A miss's look-up in the site took 80 ms, and a claim 650 |
| [Calls gathered for longer](calls-on-a-beat.md) | 40 to 61 | |
| The same with bulk held back for 25 s, as a test | 33.6 | So bulk was in the way |
| 300 storage nodes on 150 machines, separate hosts, CUBIC | 38 | A miss's trip took 130 to 155 ms beside bulk |
| A quarter of the link nodes kept free of bulk | 29 | That trip took 93 ms |
| Leaves asked for in one wave | 26 | Launched at 5.5 s |

## Leaves

All 730,000 leaves are 3.4 GB, which is 3 s of the whole link and far more in look-ups. They came too late to help.

- **Chosen: all the leaves of elders, and the busy few of the rest.** A disk with no like disk brings all its leaves. Its clones
  bring at most eight lowest branches, those that their profiles read most. Elsewhere the elder's leaf says what is probably
  there, and those chunks cross while the real leaf does. A wrong guess is a chunk of the same flock, which had to cross anyway.
- **Coding a clone's chunks against its elder before the elder had arrived** failed. The basis was missing at the destination,
  and about 3,000 chunks crossed twice.
- **Staging looked up the seal of every leaf,** to learn whether a map was small enough to bring. That was 5.3 million questions
  on the launch's path, which I had not suspected. It now gives up on a map with over 1,024 leaves that differ from its basis.
- **Asking by disk and offset** would need no leaf, but sends chunks that the destination holds. It was not built.

## The rest of a file

The host took any read of over 10 ms to be crossing the link. On a busy site local reads are slower than that, so guests asked
for guesses around data that was there. Now the read that finds a chunk absent tells a link node, in one call.

- On a fast link the next 384 KiB cross in the read's own trip. 512 KiB, fetched as if the guest had asked, made about
  300 calls in the site for each miss.
- Wide guesses are kept for a guest whose profile is no guide: 24 of its last 64 reads outside it. A guest that only strays
  does not come back to the same place.

## Quiet link nodes

A miss shared its link node's processors, socket buffers and network queue with bulk. Classes inside the process could not
order the last two. Keeping whole nodes free could, at the price of a quarter of the nodes.

A guest that waited 1 s for a chunk claimed by a slower class had it sent again. With ten moves and 300 clones that was 47 chunks.
At 2.5 s, twice that load sent 7.

## Boot sets of clones

Twenty moves' boot sets had taken a minute, with 400 VMs racing for the same claims. They are now dealt to link nodes by
offset, so a shared chunk meets at one node, which leaves it to the first task. With two link nodes that cost 1.2% more
bytes, so it starts at four.

## The limit

A VM still has 67 to 103 misses in a chain, so 5 to 8 s of round trips. They are reads of files that no recorded boot touched.
To remove them the destination would need the data they might touch, and the flock's own data alone is 46 GB, or 37 s of the link.
[One call for a miss](one-call-a-miss.md) cuts what each costs beyond its trip, and brings the clones' other leaves after all.
