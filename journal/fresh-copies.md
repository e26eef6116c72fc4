# Fresh copies of a thousand flocks

## The problem

Outside the project `default`, a site took 12 copies a second, since each kept one of 32 places through the 2 to 3 s that [hide its time](timing-between-projects.md).
A queued copy's snapshot aged while it waited. A failed cut cost a whole interval. A turn cost 14 commits however little had changed.

The aims were 10 s of work lost by 1,000 flocks, and a nearly idle turn of 3 commits, 100 calls and 30 ms. **The second is missed by far, and the first is not shown.**

## Result

`bench/turns.py`, release builds of 0.9.0 and of fb0970fb in turn, on an idle 32-core AMD EPYC VM with the data in memory. Each site has 5 storage nodes and 16 hosts. Each cell is one run.
A turn's figures include the guests' writes and all background work.

| Flocks of 40 disks | | 0.9.0 | Now |
|---|---|--:|--:|
| 100, one busy disk each, every 10 s | Commits | 14.6 | 9.1 |
| | Reads | 200 | 91 |
| | Calls | 957 | 470 |
| | Between nodes | 1.8 MB | 1.3 MB |
| | Processor | 298 ms | 188 ms |
| 40, every disk busy, every 5 s | Commits | 40.5 | 40.0 |
| | Calls | 3,376 | 2,957 |
| | Processor | 933 ms | 843 ms |
| | Work lost, median and worst of 1,600 disks | 4.1 s, 7.3 s | 2.2 s, 5.3 s |

With 1,000 flocks every 5 s, 0.9.0 made 12.5 turns a second there, and a copy took 36 s. Both such runs of the new build met my limit of 116 s for a whole run,
and my command kept only the end of their output, so their figures are lost.

The only whole run of 1,000 was of a developers' build on a machine at a load of 110, where it got 5.4 cores. It made 31 turns a second of the 100 that were due, at 175 ms each.
A copy still took 4.2 s, the guests' flushed writes had a p99 of 0.2 s, and the disks lost 24 s in the median and 46 s at worst. That shows how it falls behind, and not what it can do.

## Each change by itself

[These switches](fresh-copies/switches.patch) left one change out at a time, in a build from just before the commit. The runs had 60 flocks of 40 disks every 10 s, at a load of 70 to 150. Times there vary by a fifth.

| Left out | Commits | Reads | Calls | kB | ms |
|---|--:|--:|--:|--:|--:|
| Nothing | 9.7 | 93 | 501 | 1,462 | 267 |
| [Errands](errands.md) | 9.7 | 158 | 721 | 1,607 | 327 |
| A small copy takes no place, is admitted with its offer by a shared survey, and is reported once | 12.0 | 104 | 568 | 1,584 | 308 |
| A cut checks its idle disks in the snapshot's commit, and writes nothing for them | 11.0 | 97 | 538 | 1,685 | 295 |
| The snapshot's commit begins the copy, and the copy's commit prunes | 10.9 | 95 | 531 | 1,509 | 279 |
| No letter asks whether a site is there that has answered within a second | 10.8 | 98 | 532 | 1,514 | 283 |

## Small copies

What is small must not depend on what the destination holds, or a project could learn that from whether its next job is queued.

| A copy is small if | Verdict |
|---|---|
| It ends soon, or its last one sent little | Both leak. Not built |
| Its disks' journals grew little | Large writes pass the journal by, and a copy may span many cuts. Not built |
| **Its maps add at most 32 MiB to the last shared snapshot's, as the source reads them** | Chosen. It costs a few reads of pages for each changed disk |

The commit is still delayed. A failover with `--even-if-up` takes an admin, so it may end that delay for a copy whose data has all come. Any other failover waits longer than the delay anyway.
A project's own `promote` may not, since it could be timed. With every disk busy, the work lost fell by the 2 s that this should save, but no run left only this out.

My first offer waited for the copy's end before it stored the letter's term and plan. The standby would then have pruned by an old rule. A case about a slow clock caught it,
since a first copy found no schedule to note its arrival in. The offer is now taken in whole, and then waited on.

## Cutting when the place is granted

The queue is at the standby, and the cut at the home.

| Option | Verdict |
|---|---|
| Cancel a stale copy when its place comes, and cut again | The place passes on meanwhile, so the whole queue would be cancelled in a cascade. Not built |
| A second queue at the home, with its own limit | It cannot know the standby's limit, and stalled copies would stop snapshots. Not built |
| **A schedule that has queued for an interval needs one of 16 places at its link node, from its cut until its copy begins** | Chosen. The standby's queue stays short whatever its limit, and the rest wait uncut, by deadline |

With small copies switched off, 300 flocks every 5 s had 10 turns a second:

| | A copy takes | Work lost, median | Worst |
|---|--:|--:|--:|
| Without the backlog | 30 s | 43 s | 59 s |
| With it | 10 s | 27 s | 54 s |

The worst should have been about 38 s. By reading, a schedule that still held its place could cut again, and so pass the line. A place is now good for one cut, and **that was not measured again.**
A cut waits at most a minute, so a queue that is longer than that behaves as before.

## Failed cuts

A retry inside the job would keep the flock's lock from the launch that mends it. So the job fails, and the schedule tries again once all of the flock's hosts are up.
A case shows that with an interval of a day. With a host killed for 3 s and an interval of 20 s, the oldest copy reached 43 s in 0.9.0 and 37 s now, where the aim was 25 s.
That was at a load of 190, and I did not time the host's start, so it settles nothing.

## A dead host's disks: not built

Every way to read a journal fences it, and a guest whose disk is fenced is ended. A host that is only silent must not pay that for a snapshot. So this needs a read that fences nothing:

1. Before the other hosts hold their writes, read the disk's journal to its end, from enough nodes to see every acknowledged write.
2. After they are released, read that end again, and the disk's record. Void the cut unless both are unchanged.
3. Fold those entries into a root under the cut's hold, and leave the record alone.

The first read has nothing that followed the instant, and the second shows that it lacks nothing from before. It needs a new call on journals, and a place in their model.
Until then a flock is not cut while one of its hosts is down. [Restarts](restarts.md) bound that time where they are on.

## What stands in the way

The profile is flat. The kernel has 31%, nearly all for sockets and wake-ups, and no function of ours has 1% by itself. A flock of one disk costs 193 ms where one of 40 costs 219, though it
sends a quarter of the bytes. So the cost follows calls and commits, at about 0.4 ms a call, and I was wrong to expect most of it to go with the heartbeats.

| Of the 470 calls | |
|---|--:|
| Raft's entries and heartbeats, vouching and commits | 163 |
| Reads | 91 |
| Storage nodes, for one changed block | 52 |
| Hosts, three calls each | 47 |
| Long polls, of mirrors and of waits | 37 |
| The guest's own writes | 30 |
| The link, letters and the rest | 50 |

At 31 turns a second, Raft's calls fell to 25 a turn by sharing, and the turn's time did not fall below 175 ms. At that cost 32 cores carry 180 turns a second with nothing left for guests, and 10 s needs about 140.

Eight commits are the floor of two jobs: begin, fold, list and offer, close, and part at the home; open, commit and hear the outcome at the standby. Five of them rewrite the flock's whole record,
which has about 45 kB with the default history. Splitting that record was not tried.

## What waves should be

[Waves](waves.md) says what became of this.

1. **No jobs for a turn.** Jobs, runs, holds, cargo and their mirrors are five of the eight commits and most reads. A wave needs one of each.
2. **Take the history out of the flock's record first.** Otherwise a wave of 200 flocks rewrites 9 MB at each site, on five voters. A snapshot should add one small row.
3. **One call to each host for each phase,** for all flocks that are due, with idle disks answered by a digest. That removes 47 calls a flock.
4. **Folds that commit once for a host's share of the wave.** With every disk busy, 31 of 40 commits are folds, and nothing here touched them.
5. **One walk and one batch of claims for the wave.** A changed disk costs 36 calls to storage nodes and 6 on the link, which is over half of a busy turn.
6. **One delay for the wave,** to hide its time. A wave of many projects already blurs each.

Keep today's path for a copy that is not [small](#small-copies), so that a flock which outruns the link leaves the wave. The source already measures that.
