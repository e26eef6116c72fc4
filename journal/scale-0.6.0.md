# Release 0.6.0 on 1,000 nodes

[Another page](scale-0.6.0/tables.md) has the table. This is one visit of 41 minutes with `bf23e99`, after a rehearsal on 34 machines. [Its log](scale-0.6.0/log.txt) has every run.
No change was tried at this size, so each limit below is measured, and the remedies are guesses. [Some were then tried](scale-quarter.md) at a quarter of the size.

## Method

- **Every first move starts from the same bytes.** Earlier visits moved new clones over warm caches, which flattered. Here each node's folder was saved once and put back before each run, and its page cache dropped. That takes 10 s on 673 machines.
  Release 0.5.0 imported the data, so both builds moved the same stored chunks.
- **A real boot on a synthetic disk.** Each 8 MiB of the traced disk gets a fixed place in the base, the packages or the VM's own data, in a real boot's shares. The same offsets would have put every read in the shared base.
  East records the first night and west replays the second. The guest's own thinking time is left out.
- **The floor of a synthetic boot** is the median local boot, 2.0 s, and 80 ms for each read of the worst VM that was outside the usual boot and took a round trip or more: 8.7 s with the bases missing and 8.1 held.
  That local boot ran beside bulk. The Debian targets add to the worst local boot, 1.6 s.
- **Bulk** runs from the last sample with under 1% of its bytes to the job's end. The link's cap let up to 4% more through, so 98% is a little high. From the request, fill was 91%.

## One slow host

The storm took 41 s when calm and 20 s with two nodes killed. I first took that for a slower build. Grouping the boots by host showed otherwise:

| Seconds from the first VM's start to a host's last boot | Host 0 | The other seven |
|---|--:|--:|
| Debian, missing | 2.6, 4.8 | 2.6 to 3.5 |
| Debian, held | 6.6, 5.6 | 2.0 to 3.5 |
| Synthetic, missing and held | 19.6, 15.5 | 10.2 to 13.1 |
| Repeat and warm | 4.1, 5.4 | 0.5 to 2.0 |
| The storm's moves: calm, killed, paused | 40.2, 14.7, 31.9 | 13.7 to 18.9 |
| Debian, missing, on 0.5.0 | 5.1 | 4.7 to 6.3 |

Host 0's kernel counted 1,826 s stolen beside 944 s of work. The others counted 12 to 177 s. It came and went, so the calm, killed and paused storms can be compared only on the other seven: 17.7, 20.1 and 17.6 s.
Placement looks at promised memory alone, and cannot see such a host.

## What limits each miss

| Miss | Measured |
|---|---|
| Debian, held: 5.4 and 6.3 s at best, against 4.6 | VMs start after 1.9 to 3.2 s, and the median one then waits 2.6 to 3.0 s. About 60 reads of 83,000 take over four round trips, and they are a third or more of all slow reads' time. Holding the bases saves no boot pieces: 3,757 crossed against 3,722 |
| Debian, missing: one clean run of two | The same shape. 0.5.0 had 132 such reads, summing to 110 s, against 65 and 81, summing to 32 and 41 |
| Synthetic: 5.5 and 4.1 s over the floor on the good hosts | The start takes 2.7 to 3.1 s of the 2 allowed. A miss of one trip takes 97 ms, which adds 1.8 s for the worst VM's 109. Another 460 reads in all take two or more |
| Fill with the bases held: 70% | In steps of 3.5 s the link carried 267, 41, 829, 501, 133, 326, then 1,090 to 1,280, and last 937 and 40 MB/s. The first 21 s lose 15 s of link time, and the tail 4. On 34 machines that phase was clones' scattered changes: each stores a whole chunk for 4 KiB on the link, and west moved 34 GB inside for 7.3 received |
| Processor: 15,650 s | West's storage 6,206, its link nodes 3,404, east's link nodes 3,232 and its storage 2,760. A west storage node answered 30,500 calls in 20.7 s, or 0.68 ms a call, with 3.6 chunks stored for each. Calls grow with link nodes times storage nodes, so fewer link nodes should cost less, but these tunnels need many pairs. The storage nodes alone, or the link nodes alone, pass the target |
| Repeat: running 6.0 s on the good hosts, complete in 1.64 times its link time | The first VM starts after 4.0 s, from one-core hosts. The link is nearly idle for 7 s and again for the last 4, and carries 930 to 1,250 MB/s between. Its 7.0 million chunks average 4.3 kB. With 23.8 s of link time the target allows 3.6 s for both ends |
| Warm: 3.2 s on the good hosts, against 3.1 | 2.3 s to the first start, and 0.9 s of boot. Only 82 MB crossed |
| Storm: 17.7 s on the good hosts, beside only 400 clones | Moves' VMs start after 5 to 9 s. A fetch for a guest takes 197 ms, against 100 in one move, and storing its chunks 128. Looking for a boot piece's chunks takes 89 ms, 158,000 times |
| Killed: 2.4 s more. Paused: no more | One run each, on the other seven hosts. The slowest read took 5.5 and 4.7 s, and 5.3 when calm |
| Live: nine flocks of ten paused for over 1 s, up to 1.93 | The link carried 1,263 MB/s meanwhile. Each source host had one core, shared with a storage node under bulk. Those hosts, host 0 and the link's queue were not timed apart. On 34 machines and an earlier build, 24 guests paused 0.43 to 0.73 s |

This build also had [a fault that has since been fixed](boot-set-wait.md): with many moves at once, each stopped its guests far too early in its boot set. That may be part of the storm's time, but it is unproven, and the storm was not run again.

With the bases missing, a bulk piece spent 590 ms in `ask`, of which 213 at the gate and 150 reading, then 220 in `claim` and 162 in `store`. The link ran at about 1,260 MB/s from 10 s on.
Release 0.5.0 ran at 1,210 MB/s from 22 s to 70 s, when the visit ended. A fetch for a guest took a mean of 100 ms, and the 99th percentile of all boot reads was 13 to 18 ms.

## Mistakes, and what was not run

- **The storm had 400 clones, not 1,000.** Its flock was imported with 20 VMs instead of 50.
- **Writing 3% took 2 to 7 minutes** on the one-core hosts, and the step was ended at five. The warm move that followed met disks still being written without pause, and ran after 14 s. The cold repeat was then staged by
  deleting west's newer snapshots and collecting 145 GB. A few of its disks lacked the end of their night's log.
- **Putting a folder back made east's hosts run their start hooks again.** That failed one held move, because a writer was connected, and delayed one other until the boots had ended. So the first row has two clean runs each, not three.
- Release 0.5.0 ran only the first case, and not to its end. Link nodes were neither killed nor paused. 160 guests is not known to be the most that the hosts could emulate.
- `launch --as` of a flock that was still arriving, with no snapshot named, took 46 s to start its VMs. [That is fixed](time-to-start.md#two-faults-found-on-the-way).
