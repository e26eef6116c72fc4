# What separate machines showed

[Scale](scale-0.5.0.md) has the present figures. There were four runs, with time for about one try of each case.
Every problem below had passed all the tests on one machine.

| | Release 0.2.0, on 565 machines | `7ed1806`, on 673 |
|---|--:|--:|
| 3 TB running, bases missing and held, s | 35 and 43, 36 | 23.4, 23.9 |
| Read p99, ms | 257 to 302 | 125 to 166 |
| Complete with bases missing, s | 243 | 166 |
| Link fill, overall and at best | 39%, 58% | 56%, 84% |
| Twenty moves, s | 82 | 31 |
| 1,000 clones beside them, median and worst, s | 37, 66 | 24, 25 |

The second run also had hosts of their own and nearly twice the link nodes, so not all of the gain is the code's.
[Misses on large disks](large-misses.md), [Slow pairs](slow-pairs.md) and [Calls on a beat](calls-on-a-beat.md) have what
changed between them. The last three sections are of [the second run](#what-the-second-run-left), [the third](#the-third-run) and [the fourth](#the-fourth-run), and the rest of the first.

## A move that said `failed` and then moved

The promise check on 15 machines cut both sites' power just after `move --detach` had queued its job. The
command lost sight of the job and exited with `failed`, which tells a script that the flock has stayed. It had
not. `--detach` now succeeds once the job is recorded, and a plain `move` says `unavailable`. The same seed and
faults then passed.

## The coder took its own speed for the link's

With 6 link nodes at the source, bulk ran at 220 MB/s, at zstd level 6 to 9, and the link was 80% empty. The
level was chosen so that the present rate needed at most three quarters of the cores. A coder that is itself the
limit always meets that. It now also looks at whether pieces wait for the link. The same move ran at 400 MB/s,
for 0.2% more bytes on synthetic data. Real disks pay more: [the link](../docs/internals/link.md) has those figures.

The first version could fall to level 1 on two busy cores, and a test of link bytes failed at 1.16 times the
minimum. With level 3 as the floor while cores remain, six runs gave 1.08 to 1.11. That the level was the cause
is inferred, since the failure was seen once.

## A 3 TB flock was refused for lack of room

A site with less room than the flock's whole size estimates what it lacks. It said 841 GiB, and the truth was
119 GB. Each disk sampled its own positions, so clones were never seen to share their base. Small disks are read
whole, which hid it. All disks now sample the same positions, and the move was accepted. The errors of the
disks are therefore correlated: a region that is 3% of every disk is counted for all of them or for none. The
new estimate's accuracy at this size was not recorded.

## Fill: 39%, and two wrong guesses

Link nodes were about half idle and so were storage nodes. The pacer's own rate was the limit, at 450 to 700 MB/s.

| Guess | Test | Result |
|---|---|---|
| Its 3 ms target is lost in the noise of real network stacks | [Allow up to 12 ms](six-hundred-machines/longer-queue.patch) | No faster. Probes then saw queues of 20 to 40 ms, so the queue was real |
| 19 link nodes on 17 give two sources double work | Kill two at west, with that patch still on | No faster: 340 to 530 MB/s |
| The link cannot do 10 Gbit/s | Plain TCP, six connections on each of 17 pairs | 1,154 MB/s in all, but from 28 to 106 MB/s a pair |

The last row is the best lead. The pacer has one rate for the site and probes one pair, so it takes that pair's
queue for the link's. Seventeen times the slowest pair is 476 MB/s. The next design should probe every pair,
take the least delay as the shared link's, and hold back a slow pair alone. [It does now](slow-pairs.md).

## Time to running: chains of misses

After the launch the boots take 28 to 34 s, against 2.1 s from local files and 5.5 s once the data is in the
site. About 170 of a boot's reads are outside its profile, in files drawn from all over 60 GB, so reading around
them helps little. Each needs its leaf and then its chunks, and the p99 read takes over three round trips. With
the bases held it was no faster, although most of those chunks are already there, which points at the leaves
and at demand reads waiting behind bulk. Misses were not counted by kind.

- Asking by disk and offset would fetch leaf and chunks in one trip. It would also send chunks that the
  destination holds, which breaks a promise, so it was not built.
- All leaves are brought after the launch. For 3 TB that is 730,000 pages, or 3.4 GB uncoded, so they
  probably come too late. They could be coded against an elder's leaves, as bulk's are.

## Twenty moves and a storm: 86 s

Their boot sets, 4.1 GB, took a minute at about 110 MB/s, with link nodes under a quarter busy and the window at
its largest. So each credit was held for over a second. Four hundred VMs race for the claims on three bases'
chunks, and bulk avoids that by letting one elder go first while boot sets do not. That is a guess. The same
load on one machine, with boots of 60 reads, does not show it.

Also seen: 600,000 pings among west's link nodes in 86 s, and 123,000 polls of how much staging is left.

## Chunks sent twice

Between 1 and 15 chunks a run crossed again with no link failure. A guest that has waited a second for a chunk
claimed by a slower class has it sent again, which the promise allows as a stall.

## Checking 3 TB took longer than moving it

A one-core host read and compared about 40 MB/s, and 250 parts were not done in eight minutes. `verify` reads each
distinct chunk once, and took 44 s.

## What the second run left

- **Running, 23 s against 12.4.** The launch took 6 s. Each VM then had 67 to 103 reads that crossed the link, one after
  another, and at a bare 80 ms the worst VM's would take 8.2 s. With the local boot that is 10.6 s before any launch.
  So the aim needs fewer misses, and faster ones cannot reach it. [Misses on large disks](large-misses.md) has the options.
- **With the bases held the launch took 10.6 s.** The estimate of room is the likely cause, and was not timed.
- **Fill, 84% and then less.** The gate did not limit. While the bases crossed, pieces waited 170 to 275 ms for the source's
  processors. Then the link nearly emptied for 25 s, probably because the elders were done and 47 younger clones began by
  comparing leaves that lack nothing. Their own data then came at 500 to 890 MB/s. [Starting them sooner](follow-the-elder.md) was tried on one machine.
- **A killed node and collection added 4 s to the moves and 9 s to the clones,** against an aim of 2. The two were not run apart.
- **The pacing node answered 995,000 calls** in one move. That follows pieces and probes, not chunks or reads, and it used at
  most half a core.

## The third run

[One call for a miss](one-call-a-miss.md) and [mixed copies](mixed-copies.md) had taken a quarter-size cluster to about 15 s and 96% fill. I expected about the same
at full size, since each storage node has less to do there. **It was no better than the second run, and the storm was worse.**

| | `7ed1806` | `82ea4b3` |
|---|--:|--:|
| VMs started, bases missing, s | 6.0 | 3.2 |
| Running, bases missing, s | 23.4 | 25.2 |
| Running, bases held, s | 23.9 | 22.1, at `5dd1d0e` |
| Complete, bases missing and held, s | 166, 106 | 161, and 139 at `5dd1d0e` |
| Processor seconds of a source link node | 250 | 123 |
| Twenty moves and 1,000 clones, s | 31, 24 | 37, 35 |
| With kills and collection | 35, 33 | 41, 40 |
| A boot from local files, s | 2.4 | 2.9 |

The machines were as many but not the same, and the old code did not run on the new ones. So the table cannot part the code from the machines.
Local boots were a fifth slower, and several link machines lost a sixth to a quarter of their time to others.

- **Running.** The median VM waited 14.6 s and the worst 21.6. Of 85,000 reads, 3,010 took one trip, at a mean of 128 ms. Another 744 took two or three, and
  207 took longer, at a mean of 650 ms. Those 207 are 18% of all waiting. On the small cluster such reads were waiting for leaves that bulk had claimed.
  The late leaves took 11 s here, against 6 to 9, so they may cost more than they save.
- **Fill.** The dip is gone and the source has processors to spare, yet the link carried no more. [The pacer never saw its queue](hidden-queues.md).
- **The tail.** [A few slow link nodes](stragglers.md) held each copy open.
- **With the bases held, the launch took 6.4 s.** Choosing a basis compares each of 50 disks with 50 candidates. That took 2 to 3 s, is done
  three times, and shared a task with the check for room. It now has a task of its own. The held case was not run again.
- **The storm.** In the calm run some reads stalled for 9 s, and a flock was down for 12. The run with kills had no such stall. Its cause was not found.
  On one machine, the two builds take the same time over a smaller storm: 5.6 s for the moves, and 5.5 against 5.4 for the clones.
- **The commit of a 3 TB import took 66 to 73 s,** once 900 disks had boot profiles. With none it takes under a second at a quarter of the size. Borrowing
  profiles is the likely cause. It was not profiled.

Mistakes in running it cost a quarter of the cluster's time, and with it the repeats. One move overlapped a storm whose command had timed out. After a restart
the hosts did not come back, and `measure.sh` waited six minutes for boots of moves that had failed. It now stops when a move fails.

## The fourth run

A quarter-size cluster had misled me, so this time nearly all the work was done at full size. One build read its settings while it ran, and every link machine's counters were
tabled every two seconds. Release 0.4.0 then ran on the same machines.

| | 0.4.0, third run | 0.4.0, these machines | Now |
|---|--:|--:|--:|
| Running, bases missing, s | 25.2 | 20.7, 20.8 | 18.0, 18.3 |
| Running, bases held, s | 22.1 | 17.2 | 14.2 |
| While dense data crosses, MB/s | 1,040 | 1,040 | 1,200 |
| Complete, bases missing and held, s | 161, 139 | | 130, 76 |
| Twenty moves and 1,000 clones, s | 37, 36 | | 24, 24 |

So more than half of the gain in running over the third run is the machines, or the method. Then the held case had a sibling flock at the destination, and now it has the base images.
The rest is [shorter misses](one-call-a-miss.md#at-full-size), [bulk that waits for them](bulk-after-boots.md), [bulk on the quiet nodes](spare-link-nodes.md) and [the hosts' prefetch](boot-storms.md).

- **Where 18 s goes.** The VMs start after 3.5 s. The unluckiest then makes 93 reads of one trip, in 9.5 s, and 12 of two, in 2.5 s. It loses 1.1 s to [a late boot set](slow-link-nodes.md), and all its other reads take 1.2 s.
  The aim is 12.9 s, and those 117 trips are 9.4 s at a bare 80 ms. So with these boots it leaves 3.5 s for all else. Recorded Debian boots have a quarter as many reads outside their profiles, but were not run at this size.
- **Other moves on these machines,** with experimental builds, ran after 17.6 to 23.7 s with the bases missing and 14.1 to 19.9 s with them held. The worst had a quiet node that had turned slow, and a sounding that left out the wrong nodes.
- **Repeated moves flatter.** Each try moved a new clone of one flock, so hosts and link nodes kept parts of it in their caches. I noticed only when the storm with kills ran faster than the calm one.
  The figures in the table follow a restart of both, except that the copy of 130 s had warm caches. One with cold hosts took 129 s.
- **Two chunks crossed twice** in each of the three whole copies, and both copies with the bases missing sent exactly as many chunks. So it is not a race. False matches of the three-byte block hashes would do that, but it was not looked into.
- **A killed machine also held a host,** so east never became healthy and its repair was not timed. West's took 1.4 s, with little data.
