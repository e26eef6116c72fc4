# Figures of an estate, and of a repeat move

Two targets are met: the restart of a site, and even hosts. **Evacuation, commits and the cost of a repeat move miss theirs. Failover was not measured.** One run may have stalled.

## Method

Release 0.7.0 (4d407d2) and 40d1fc3b ran in turn on a 32-core AMD EPYC VM that ran nothing else, with both sites on it, the data in memory, and 20,000 descriptors for each process. Each turn had these parts, in order:

| Part | Time limit, s |
|---|--:|
| A repeat move of 0.72 GB of scattered changes, on 30 nodes a site, by the script that `bench/repeat-cost.py` comes from | 130 |
| An evacuation of 600 idle flocks of 40 disks through the API, by a script outside this repository that reads back a block of each disk | 170 |
| On 40d1fc3b only, with seeds 2 and 4: `flockshift bench estate --flocks 1000 snapshot restart evacuate protect reports failover wait return` | 330 |
| `bench/six-paths.sh` | 90 |
| `bench/copy-cost.sh FLOCKSHIFT 10gbit 1GB` | 50 |

The plan was three turns each in half an hour, and parts that did not fit were skipped. It allowed too little for the estate, whose set-up and checked boots take over a minute each.
So **40d1fc3b has only one or two runs of each part**. In the third turn of 0.7.0 the VM waited 3,438 s for its host's processors, against 8 to 53 s in the others. That turn is in brackets, and is no basis for comparison.

## 1,000 uneven flocks, with 200 flushed writes a second

Commits and processor seconds are those of all nodes during the step, so they include the guests' writes.

| Step | Seed | Seconds | Last served, s | Commits | Processor seconds: hosts, others | Writes' p99, s |
|---|--:|--:|--:|--:|--:|--:|
| Set-up | 2 | 67 | | | | |
| | 4 | 68 | | | | |
| Snapshot | 2 | 3.2 | | 18,028 | 24.6, 47.5 | 0.051 |
| | 4 | 4.0 | | 25,475 | 21.9, 98.3 | 0.641 |
| Restart | 2 | 8.2 | 6.6 | 1,362 | 41.3, 39.7 | 1.19 |
| | 4 | 7.9 | 6.4 | 927 | 43.9, 41.4 | 1.70 |
| The boots after it | 2 | 67.2 | | 73,653 | 391.6, 617.6 | 0.078 |
| | 4 | **Did not end** | | | | |
| Evacuation | 2 | 48.5 | 48.5, median 27.7 | 62,587 | 267.6, 862.7 | 0.072 |
| The boots after it | 2 | 66.0 | | 46,942 | 220.5, 506.7 | **36.3** |

Both rounds of boots on seed 2 found every byte right and no write lost. The time limit ended both runs, and neither printed an error. Two things are unexplained:

- On seed 4, nothing was printed in the 250 s or so after the restart, where seed 2 booted in 67. Its disks therefore went unchecked.
- On seed 2, a hundredth of the writes took 36 s or more during the boots after the evacuation.

Seed 2 was ended about 70 s into `protect`, which waits for the first copies and then 30 s more.

## Beside 0.7.0

| | 0.7.0 | 40d1fc3b |
|---|--:|--:|
| **A repeat move**, processor seconds for each changed GB | 168, 174 (387) | 119, 127 |
| Writing those changes, for each GB | 179, 140 (325) | 118, 128 |
| Its seconds | 4.4, 4.8 (20.6) | 3.2, 3.8 |
| Its MB on the link | 238, 242 (238) | 246, 247 |
| **Evacuating 600 flocks**, until the last is served, s | 41.5, 44.4 (78.7) | 28.5, 27.6 |
| Until the median one | 21.2, 22.5 (39.5) | 16.7, 16.2 |
| Until the first | 2.7, 2.7 (4.1) | 2.8, 3.0 |
| A flock's median downtime, s | 0.6, 0.7 (1.5) | 0.4, 0.4 |
| The worst | 1.6, 3.7 (2.8) | 0.6, 0.6 |
| Disks on the fullest host before it, where the mean is 1,500 | 1,604, 1,551 (1,847) | 1,500, 1,501 |
| After it | 1,756, 1,740 (2,328) | 1,501, 1,501 |
| **Six paths**: a first move, until running, s | 2.97, 3.12 | 3.30 |
| Until complete | 8.55, 8.16 | 8.63 |
| A repeat move, until running, s | 0.90, 0.86 | 0.77 |
| Until complete | 1.06, 1.02 | 1.03 |
| A storm, until running, s | 1.75, 1.74 | 1.94 |
| Until complete | 2.99, 3.09 | 3.07 |
| Flushed writes a second | 1,253, 1,170 | 1,708 |
| A snapshot of a busy disk, ms | 36, 41 | 38 |
| A live move's pause, ms | 190, 192 | **285** |
| **A first copy**, s | 4.24 | 3.94 |
| Its MB on the link | 1,795 | 1,796 |
| Its processor seconds at the source | 27.5 | 20.1 |
| At the destination | 40.2 | 40.5 |

Every check of bytes passed. The bracketed evacuation reached its time limit after its check. The live pause is half as long again, in a single run.

## The targets

| | Target | Measured | |
|---|--:|--:|---|
| A restart of 1,000 flocks, until the last is served | 10 s | 6.6, 6.4 | Met, but see seed 4's boots |
| The fullest host over the mean | 1.15 | 1.000, 1.001 | Met |
| Their evacuation | 20 s | 48.5 | **Missed** |
| Commits for one flock's move | 30 | 63 | **Missed** |
| Commits for a snapshot of 40 idle disks | 3 | 18, 25 | Not shown: every disk had been written |
| A repeat move, processor seconds a GB | 30 | 119, 127 | **Missed** |
| Writing its changes | 60 | 118, 128 | **Missed** |
| Its link bytes over 0.7.0's | 5% | 3% | On 30 nodes. The target is for 100 |
| A first move's time to running, over 0.7.0's mean | 10% | 8% | One run |
| A storm's | 10% | 11% | **Missed**, in one run |
| A snapshot's time | 10% | Level | One run |

The targets for a repeat were set where 0.7.0 took 113 and 111, which is well under its figures here. As a ratio, the move is 1.4 times cheaper where the aim was nearly four.

Not measured here:

- Failover (target 10 s) and the work that it loses, and the old site's return (20 s).
- The shortest schedule (15 s), jobs that wait for a dead site (0.1 cores), and the reports (50 ms and 200 kB).
- Nodes killed half way, 3,000 flocks, overload, and a storage node's catch-up.
- Moves on 100 nodes, real disks, a real file system, cold reads and an old disk's space.
- Any change by itself, and any commit after 40d1fc3b.
