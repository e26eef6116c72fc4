# Silent nodes while guests are stopped

## The problem

In an evacuation, a paused destination host made the worst outage 24 s, and a killed link node at each site was reported to make it 9 to 13 s. Nobody knew why.

## A killed link node: not reproduced

Busy flocks all moved at once, and one link node of each site was killed once a third were up. An outage ran from the stop to the first checked read and flushed write.
The build was bc1f6946, and the machine's load was 150 to 230.

| Flocks | Link | Killed | The worst outage, s | With no fault |
|---|---|---|--:|--:|
| 200 of 4 disks | 10 Gbit/s | A node that does not lead, in two runs | 0.9, 2.9 | 1.4 |
| 60 of 2 disks, which read their last writes at once | 100 Mbit/s | The same | 4.3 | 5.9 |
| The same | 100 Mbit/s | Each site's first node | 4.3 | 5.9 |

A process that dies closes its connections, so its jobs were taken over within a second. I had expected the link's QUIC connections to hide its death, and they did not.

## A paused one

A machine that dies closes nothing, and neither does a pause. With those nodes paused the worst outage was 8.4 s, in the second setting. `FLOCKSHIFT_LOG=info,flock=trace` gave the slowest flock's steps:

| Seconds | |
|--:|---|
| 0.7 | It stopped and was handed over. Its runner was paused before the letter left |
| 5.6 | Until the catalog counted that node as down, and another took the job |
| 0.1 | The hand-over crossed, and the VMs were assigned |
| 2.0 | The destination asked its own paused node for the time, to work out the downtime. The guests ran meanwhile, but nobody was told |

The code has a third wait, of 3 s, for a letter that goes to a silent node. Those three in turn would make 9 to 11 s.

| Change | Why so |
|---|---|
| Each link node pings the next while that has jobs. After 0.8 s of silence it takes that node's moves whose guests are stopped | Fences make any takeover safe. Lowering the catalog's 4 s would have moved every job, schedule and chunk for a hiccup |
| A letter that stopped guests wait for is repeated after 1 s, and calls pass over a link node that misses its probes | The repeat records nothing, so reports still come in order. Failing calls early was not built: many are made only once |
| The question about the time gets 0.4 s | |

## A paused host

A launch waited 10 s for the host's answer. It then began again, took its own VMs for ones that had been running, and gave the host 10 s more. Asking it to let go took another 1.5 s.

That patience is for guests that have something to lose. A VM that this launch has just assigned, and whose disks have no journal, has nothing. It now goes to another host as soon as its own counts as down
and lets a call hang. An agent that is restarting refuses calls, and keeps its VMs as before.

My first rule was to move only VMs whose disks the host had never attached. With 32 flocks in flight some VM is always between its attachment and its report, so the worst case would have stayed.

## Figures

60 flocks of 4 disks, each writing 16 KiB a second, moved at once over 10 Gbit/s. One run each with the developers' profile. Every write was read back.

| The worst outage, s | bc1f6946, at a load of 105 | Now, at a load of 150 |
|---|--:|--:|
| No fault | 1.2 | 2.8 |
| A link node of each site is paused | 4.7 | 2.6 |
| A destination host is paused | 23.9 | 4.4 |

The three changes for link nodes were not measured apart. The row for the host has the move's reported downtime, with no read after it.

### With 200 flocks

`bench/move-cost.py FLOCKSHIFT --flocks 200 --vms 2 --hosts 4 --fault FAULT`, with [admission](admission.md), at a load of 130 to 165 on 32 cores. Each disk was written before its move and not during it. The fault came once a third were up.
These are single runs, and the outages are as the moves report them.

| Outage, typical and worst, s | With the fault | The same cluster's first moves, with none |
|---|--:|--:|
| A link node of each site is killed | 3.7, 9.4 | 2.3, 5.0 |
| They are paused | 0.4, 1.6 | 1.6, 2.8 |
| A destination host is paused | 2.0, 5.3 | 1.1, 2.0 |

**The first row misses the aim of 3 s, but the kill was not the cause.** Its three slowest flocks ended 30 s after the kill, and no job of theirs was taken over. Those that ended in the 10 s around the kill took at most 5.9 s, as did those before it.
The machine was starved, and the run passed its time limit, so its disks were not read back. The other two runs' were. [On a quiet machine](beside-the-release.md#200-flocks-evacuate-and-a-node-fails) the worst outage was 0.3 s.

## What is left

- A VM that wrote in the moment before its host fell silent still waits 20 s.
- Two neighbours that fall silent together leave the second's moves to the catalog's 4 s.
- A live move is not taken over early.
