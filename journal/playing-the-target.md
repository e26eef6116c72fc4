# A benchmark that plays the target

## The problem

The old `bench estate` flattered the product. Its flocks were in the project `default`, which is spared the blurring of copies' times. A boot was seven requests. Guests wrote to a ring and a log, connected for each write,
and all ran in one process behind relays, so that [its own queue](estate-on-machines.md#method) was part of every time. One failed flock ended the run with no figures. [The manual](../docs/estate.md) describes the new one.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Where guests run | In a process beside each host. A guest's ledger of writes moves to the next process when it boots there | Relays to one process: 61,000 writes a second, and 2.8 TB of boots, do not fit through one machine |
| How work lost is read | Write `n` goes to a slot that follows from `n`, and begins with `n`. A binary search finds the last write kept, and the ten around it are judged block by block | A counter block beside each write, which doubles the writes and makes one block hot |
| A write that changes nothing | There is none. Each block's bytes depend on the guest, the write's number and the count of boots, so a lost write cannot pass for a later one of its number | |
| When a disaster happened | At the estate's last acknowledged write | At the failover's command, which adds the operator's delay |
| How guests stop | They keep their disks open, and `--force` fences them. Every acknowledged write must then arrive | Hooks, which start three programs for each VM. A real shutdown's time is therefore not counted |
| Importing | One upload for each project and size of flock, committed under every VM's name | `import`, which would read the same base 256 times |
| The limit | The boots' requests are timed through a bare socket at the start of each run | A guess for each request |

## What it still does not play

- The boots of a rehearsal, a lost rack, and a site that dies during an evacuation. Their rows say `not run`.
- The 3 TB flock. `bench/sites/measure.sh` moves one beside a `hold`.
- A paused or isolated host. `host` only kills one.
- A disk holds 128 MiB of base and at most 64 MiB of its own, so hosts' caches serve more of a boot than real ones would, and a first copy is small.
- A guest has one request under way at a time, and reads only when it boots.
- Each disk must be as some instant left it, but nothing checks that a flock's disks share that instant. [The checker](../docs/promises.md) does.
- Unflushed writes are judged as if a flush followed only every fifth. The extra flushes of a boot are not held against the disk's order.

## The questions for separate machines

One machine, shared with builds, could not finish [an evacuation of 1,000 flocks](where-the-time-goes.md), and a fortieth of the writes takes several of its cores. Only more machines can answer these:

1. Are a quarter of the writes, 250 MB/s from 10,000 VMs, carried and kept protected over 2.5 Gbit/s, and at what cost for each GB?
2. With whole boots, where does the time of an evacuation and a failover go, when the leader, the hosts and the storage nodes have their own processors?
3. How many calls and connections do 75 storage nodes and 60 hosts a site make?
4. At the full count of flocks with few bytes, what is left of the evacuation's time when no node is starved?

The smallest cluster for that has about 140 cores a site: 50 for storage nodes, 48 for hosts, 24 for link nodes and 16 for voters. That is about what [the sizing rules](../docs/scale.md#sizing) ask for.
Several nodes share each machine, so that their count is a true quarter. At 280 cores, 25 minutes cost 117 core-hours, and the full size would cost about 470. [The answers](where-the-time-goes.md#a-quarter-of-the-target-on-89-machines) showed that the storage machines were too small, and that the steps need 40 minutes.

## The questions for a second run

That run missed the targets for freshness and cost, and its evacuation never finished. Since then came [a brake on journals' moves](laggards.md), [admission of moves](admission.md) by the destination's lag, convoys on the link, rehearsals and waves.
Each was measured on one crowded machine or on virtual time, with at most a few tens of MB/s. None has met the load that it was made for, and that load took over 100 cores. So:

1. Do repeat copies keep up with 250 MB/s of writes now? How old are they, and what does a GB cost?
2. Does the evacuation end? Do journals stay where they are, and what do the places for moves do?
3. How long does a failover take with whole boots, how much work do the disks show as lost, and does every disk then read back right?
4. What is busy and what waits in each of those, and would the full size be worth its cost yet?

The cluster is the same but for two things. Storage machines have 4 cores, since their own overhead left too little of 2, and four voters share two machines. That is 360 cores, and 30 minutes cost 180 core-hours.
So a gain is that of the code and of the cores together, and only counts compare fairly. [The answers](where-the-time-goes.md#a-quarter-of-the-target-again-on-84-machines) are that the evacuation ends, and that priorities halve the link.
