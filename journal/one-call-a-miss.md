# One call for a miss

## The problem

A boot's misses come one after another. In [the 3 TB move](six-hundred-machines.md) a VM opens about 740 files, and a tenth of them are
new to its profile. That is 74 round trips for the average VM and about 93 for the unluckiest of 50, or 7.4 s at 80 ms. Whatever else a miss waits
for counts that many times.

Reading the code, a miss waited for about nine calls in the site, and each later read of its file for six more. On one machine these
cost nothing. Beside bulk on one-core storage machines, each took 5 to 30 ms.

## What was tried

The cluster had 8 link nodes of 4 cores and 40 to 60 one-core storage machines a site, at 2.5 Gbit/s and 80 ms. The flock is 12 VMs of 60 GB
on one missing base. Each row is one run, with other files missed in each. Times are means.

| Step | Running, s | Claim, ms | Seen |
|---|--:|--:|---|
| The reply to a miss carries the rest of its file | 27.1 | 27 | A miss took 195 ms, of which the link was 92 |
| Urgent look-ups have calls of their own, the host takes the first "no", and the link node claims and glances at once | 17.6 | 15 | |
| Storage nodes do bulk at nice 10 | 20.0 | 9 | One host was slow: its cached reads took four times as long |
| The clones' leaves follow, coded against their elder's | 14.7 | 13 | Reads of two trips or more fell from 158 to 106 |
| With [mixed copies](mixed-copies.md), and no wait for an estimate of room | 15.2, 14.3 | 8 | Launched after 1.7 and 1.9 s, not 3.3 |

Release 0.3.0 took 20.6 and 18.0 s on a later cluster with 30 storage machines at the source and 50 at the destination. The present code was
to run in turn with it there, but the script restarted the nodes wrongly, so the two never met on the same machines.

With the base held, the last two rows took 15.3 s, and then 12.1, or 10.7 with [another pacer](hidden-queues.md). Besides mixed copies and more storage machines, the later runs read a miss's own chunks
beside the claims for its file, and replied at once if the site had them.

At full size these gains [did not show](six-hundred-machines.md#the-third-run).

## Wrong guesses

- **That the rest of the file was the cost.** The first row removed it and was slow still. A claim shared its call with the stores of
  earlier misses, which were also urgent, and so waited for their sync.
- **That the estimate of room was slow because it was bulk.** Two faster versions changed nothing. These small sites were nearly too full,
  so the quick bound probably failed and the full estimate ran after it. With more storage machines the check took 0.8 s.
- **That late leaves made guests wait because they shared connections with data.** A few misses in each run wait 0.5 to 2 s for a leaf that
  bulk has claimed. With those leaves on the lead lane the waits stayed. They are in [the source's sockets](hidden-queues.md).

## The choice

- A host sends a miss of a page straight to a link node, which looks for it and for the like disk's leaf together. So a held disk
  that is still arriving costs one more call for each 4 MiB that a guest strays into.
- A launch no longer waits to learn what its boot set lacks, if all of it would cross in time at the link's last rate.
- The hand-over restarts the job, and used to drop its queued boot set just as the guests started. Those tasks now go on while anyone stages.

| Not built | Why |
|---|---|
| Bringing first the regions that profiles read most | They are packages, which hold a quarter of the misses. But a read begins at its file's first chunk, which also has the end of a neighbour that differs in each VM |
| A longer guess than 384 KiB | In the generator's boots it leaves 1.025 trips a file. 256 KiB leaves 1.07, and none 1.6 |
| Asking while the claim is under way, and confirming after | It overlaps only the source's read, about 5 ms |
| Having the source add the chunks in which a clone differs from its elder | The destination may hold them |

## At full size

Timing each miss's steps on an idle site showed where 24 ms went. A call in the site took 3 ms, and a miss waited for four in turn. Its reply of 180 kB
took 4.5 ms more than a small one, and the guest read about half of that.

| Change | Why |
|---|---|
| The link node tells the source of a miss at once, and the source reads while the destination looks and claims | The source's read fell from 6 ms to 2, and the whole request from 90 to 86 |
| The branch is read beside the leaf | It is seldom in a link node's cache |
| The reply has only the read's own chunks. The host takes the rest from the link node if the guest reads on | Nothing waits for the slowest of three pieces. A later read of the file costs about 5 ms |
| The next span's leaf crosses too, if the file may reach it | By arithmetic, 3% of files do |
| Clones of a missing base bring no late leaves | They took until 20 s, and spare only a tenth of the misses a second trip |

A miss now takes 96 ms at the link node and 103 at the guest, against 118 for release 0.4.0 on the same machines. [Holding bulk back](bulk-after-boots.md) is part of that.

The notice does what "asking while the claim is under way" would have, with no promise at stake: the source still sends nothing until it is asked.

Sending the stored form of a chunk unchanged, and keeping elders' leaves in the quiet nodes' memory, might each save 2 or 3 ms more. Neither was built.
