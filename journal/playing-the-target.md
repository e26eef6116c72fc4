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

- A site that dies during an evacuation, and what a lost rack adds to a move or a failover. `rack` times only the restart of its VMs.
- The 3 TB flock. `synth` imports and boots one, which is moved beside a `hold`.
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

The smallest cluster for that has about 140 cores a site: 50 for storage nodes, 48 for hosts, 24 for link nodes and 16 for voters. That is about what [the sizing rules](scale-0.8.0.md#the-rules-for-sizing-that-followed) ask for.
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

## The questions for the full size

The quarter had 75 storage nodes, 60 hosts and three link nodes a site. Whatever grows with the product of two of those counts is 16 times larger at the full size, and whatever one leader does is four times larger. No smaller run shows which of them breaks.

1. Are 1 GB/s from 40,000 VMs carried, and kept protected over 10 Gbit/s? How do calls, connections, syncs and the cost of a GB grow with 300 storage nodes and 300 hosts?
2. Does one leader keep up with the catalog of 1,000 schedules and 40,000 writing disks?
3. What do guests feel when the leader, a link node, a host or a rack is lost under that load, and how soon do a dead host's VMs run again? The quarter had no such fault.
4. Does protection recover within two minutes of a minute's cut?
5. How long do a rehearsal, an evacuation and a failover take with 40,000 whole boots, how much work do the disks show as lost, and do they read back right?
6. How soon does an unprotected flock of 3 TB run at the other site, beside all that?

| A site | Machines | Cores | Why no fewer |
|---|--:|--:|---|
| Three storage nodes, three hosts and their guests, in ten racks | 100 | 600 | The quarter's storage and hosts had 148 cores, and were 60% busy. A machine has 24 GB of disk, and the writes store 1.3 GB a second, so 100 machines last 27 minutes |
| A link node | 12 | 96 | One carried 90 MB/s with 60% of its cores |
| Two voters | 2 | 16 | The leader gets a machine that has no link node |

Hosts and storage nodes now share machines, which the quarter's did not. Its shape would need 316 machines, and beyond 256 the tunnels delay a machine's first packet to each peer, by up to seconds. Sharing also lends the boots the storage nodes' idle cores.
With one machine for the benchmark that is 229 machines and 1,432 cores, or 24 core-hours a minute. Starting and joining should take 6 minutes, and the steps 27. The lost site's machines are given up before `check`, so about 850 core-hours in all.

A trial of a few minutes on 13 machines comes first, for about 10 core-hours. It asks only whether the scripts work there, how fast the imports go, and how busy a shared machine is with its hundredth of the load.

[The answers](where-the-time-goes.md#the-full-size-on-229-machines) are that the writes are carried and the leader has room, but that protection falls behind. The run took 986 core-hours, and left the fourth and sixth questions open.

For that run the benchmark changed:

| Before | Now |
|---|---|
| It launched 16 flocks at a time and checked 32 | Both grow with the hosts |
| `check` was silent until its end, and raced the guests' writes for the machines | It counts disks as it goes, and can be cut short. `quiet` stops the writes first |
| A rehearsal booted nothing | A copy of each guest's ledger boots on the clone |
| Given sites had no step for a fault | It finds the hosts that the operator kills, and boots their VMs elsewhere |
| Any failed step ended the run | Only one that leaves the flocks' place in doubt |
| A `hold` counted as steady load in the report | Only a `wait` does, since an operator may do anything in a `hold` |
| The report had a row for what a lost rack adds, which nothing measured | It has the time until that rack's VMs run, against 45 and 30 s. **That is one row of the many that the target means,** so meeting it does not meet the target |

**The trial found wrong bytes in two clones, and they were the benchmark's.** A rehearsal's report lists `vm10` before `vm2`, and the benchmark took the list by position. So most guests of large flocks booted on a neighbour's disk.
All but two passed, since an empty place reads as a lost write, and a clone may lack any number of those. Working out every guest's places gave those same two as the nearest to their neighbours', 18 and 97 writes apart. It now goes by name, and reports the work that the clones lack.
