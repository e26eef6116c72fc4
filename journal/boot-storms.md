# Boot storms

## The problem

On 673 machines, [twenty moves beside 1,000 clones](six-hundred-machines.md#the-third-run) took 37 and 35 s. Some reads stalled for 9 s, and one
flock was down for 12.

## What that run's samples showed

- **Two slow link nodes.** Of the eight that carry misses, two took 121 and 140 ms for a claim, against 14 to 30. They used little processor time, and had
  no such lag in the next storm. Every guest's misses pass through all eight, and nothing avoided a node that was slow but answered pings. This
  is the likely cause of the stall. It was not reproduced.
- **Late stops.** The moves stopped their guests after 11 to 21 s, though the boot class carried only 1.9 GB. The link took 9 s to reach 250 MB/s, and each look-up,
  claim or store in that class took 78 to 121 ms.
- **Few misses.** There were 21,000 for 1,400 VMs, which is 2 s each. So most of a clone's 35 s went on reads that did not cross the link.
- **Probably busy hosts.** Each agent used 50 to 60 processor seconds. On one machine the synthetic guests cost 1.3 times what the agent does. The hosts'
  whole load was not sampled.

## Prefetches held each other up

A host's prefetches share 4,096 slots, which is about two boots. A batch kept its slots while it waited for staging or for the link, and so did each
clone's copy of that batch. So a host with 175 guests fetched for a few at a time, and the rest missed read by read.

A batch now has the link bring its chunks to the site, and takes slots only to read them, and only for those that nobody else is reading.

These runs had 50 storage nodes, 8 link nodes and 2 hosts a site, on 16 cores, at 80 ms and 10 Gbit/s. Five flocks of 20 VMs moved while 240 clones booted:
`SMALL_DISK=500MB measure.sh storm flock1100 12 flock100{0..4}`. **The cores were saturated and the machine had other work,** so times mostly follow total processor
time, and runs of one build differ by 10 s. Each column is one run, in the order that they ran.

| | 0.4.0 | Prefetch | 0.4.0 | Both changes | 0.4.0 | Both changes |
|---|--:|--:|--:|--:|--:|--:|
| Last move running, s | 37.1 | 30.7 | 32.7 | 25.3 | 27.2 | 26.3 |
| Last clone running, s | 37.7 | 30.4 | 33.2 | 25.2 | 27.4 | 26.1 |
| Clones' reads of 80 ms or more | 15,699 | 7,577 | 12,784 | 9,573 | 9,234 | 8,343 |
| Clones' worst read, s | 3.7 | 2.1 | 3.2 | 2.5 | 1.6 | 2.2 |
| Processor seconds of a host | 24.8 | 21.4 | 24.0 | 18.7 | 18.6 | 17.0 |

With two moves at 240 ms, 6,459 reads inside a profile had to wait, against 21,370, and the clones ran after 25.1 s against 29.8. The moves launched later, at 6.6 s against 4.5,
probably because the clones now get their share of the link. One move alone at 200 Mbit/s took the same time and 0.2% more bytes.

**The price.** Each batch that waits for staging polls the site from a link node. Boot look-ups rose from 19,000 to 64,000 in the first pair of runs.

## Each read woke both ends twice

A cached read costs the agent about 60 µs, and half of that is the kernel's. Tokio listens for room to write at all times, so each end of a socket was also woken when
the other read from it. `nbd::Socket` listens only while it lacks room, and asks for a larger send buffer.

In this test 240 clones boot on two hosts whose caches hold their profiles. Each cell has two rounds on one cluster.
These runs and those above used a first version of that socket, which was built on `AsyncFd`.

| | Processor seconds of a host | Running, s |
|---|--:|--:|
| Before | 9.6, 9.3 | 4.3, 4.1 |
| **In the agent** | 8.3, 7.1 | 3.7, 3.6 |
| **And in the client** | 7.1, 7.1 | 3.2, 4.0 |
| And with one thread in each guest | 7.7, 7.7 | 3.5, 3.7 |

## Stopping once the profiles are read

A move stops its guests if the whole boot set would cross within its lead. It used to ask that only once every map had come, and on the beat of a poll. It now also asks
when the last profile has been read. These are three pairs of moves of 50 VMs of 3 GB, with boots of 100 reads, over a link that had just carried a copy.

| | Before | After |
|---|--:|--:|
| Last VM started, s | 1.74, 1.05, 1.34 | 1.26, 1.00, 1.07 |
| Running, s | 3.68, 2.99, 3.92 | 3.63, 3.23, 3.59 |

So guests start sooner and run no sooner, since they then wait for the same boot set. That lengthens the outage by what the start gains. An allowance of 1 MiB for each map was
added after these runs, so that a slow link still waits for its maps.

## Wrong guesses

- **The catalog.** West's made 11,600 commits in the real storm, at a mean of 26 ms, and 5% conflicted. Nineteen of the twenty flocks were down for 1.1 to 3.0 s.
- **A guest that waits for room to store its miss.** That wait came to 0.3 s over all 29,400 fetches.
- **A guest that is merged with a prefetch.** While its disk is arriving it never is.
- **An outage of 11 s on one machine** looked like the real one. The script had killed the source's hosts, which then gave their clients 18 s to come back.

## Not tried

- Staging a boot set for a copy that clones were launched from. Only the hosts' prefetch and bulk bring it.
- Each boot set is surveyed three times: before the hand-over, after it, and as part of the whole profile. Each time is a task for every disk on every link node.
- Giving a slow link node's share of a boot set to another.
