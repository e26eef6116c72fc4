# The promise checker's runs of release 0.5.0

[The checker's own entry](promise-checker.md) says how it works and what it found.

Every run in this table passed, with a release build. The first three columns had nine, nine and six cores of a 32-core AMD EPYC VM.
Commit cb033d8 differs from 6f85f42 in which leaves cross behind a miss. The last column is of earlier code.

| | Processes | Larger sites, fast link | Emulated machines | [673 separate machines](#on-673-machines) |
|---|--:|--:|--:|--:|
| Commit | cb033d8 | cb033d8 | 6f85f42 | 82ea4b3 and 5dd1d0e |
| Options | `--seed 951 --runs 5 --jobs 5 --seconds 300` | `--seed 961 --runs 2 --jobs 2 --seconds 300 --nodes 14 --link-nodes 12 --fast-link` | `--machines --seed 91 --seconds 600 --patience 300` | `--config FILE --seed 81 --seconds 170` |
| Time in all | 473 s | 481 s | 857 s | 234 s |
| Acknowledged writes | 314,353 | 93,074 | 4,932 | 24,657 |
| Cuts among writes | 609 | 234 | 37 | 73 |
| Moves | 82 | 30 | 13 | 18 |
| Kills or power cuts of one or two nodes | 43 | 17 | 7 | 6 |
| Of a site or all its storage, and of both sites | 21, 6 | 10, 4 | 6, 2 | 1, 0 |
| Nodes that joined while another left | 32 | 13 | 2 | |
| Link cuts in a transfer, partitions inside a site | 79, 0 | 34, 0 | 10, 3 | 1, 1 |
| Clock jumps, on a whole site | | | 2 | |

- The first two columns' runs also passed on 6f85f42, with seeds 901 to 905, 911 and 912. In all fourteen, the trials of P5 and P6
  carried at most 1.04 times the bytes that had to cross, and at most 751 kB for 16 MiB that the destination held.
  On emulated machines, where headers and probes count, the trial of P5 carried 4.15 MB for 3.73 MB.
- On the fast link, the four runs' pacers measured peaks of 1.2 to 3.7 Gbit/s. A miss brings what follows it from about 0.7.
- `scripts/check-upgrade.sh` passed from release 0.4.0 to both commits.
- Of eleven builds of 6481556 with one guard or one sync removed, one run each caught all. P3 to P6 were repeated on 6f85f42, and caught.
- Five runs of 6f85f42 [**failed** part way](promise-checker.md#misses-spare-nodes-and-a-fast-link), since their options left the checker no node
  to drain. Their records broke no rule, and the same seeds passed with two more nodes.
- Three runs of earlier commits failed on emulated machines: one by a fault in the checker, one [with `rooms.patch`](promise-checker.md#paths-that-small-flocks-never-take),
  and one when [an emulated card hung](promise-checker.md#an-emulated-card-that-hung). That has not recurred, and its cause is unknown.

## On 673 machines

Each site had 299 storage nodes, 32 link nodes and two hosts, and the flocks of [Scale](scale-0.5.0.md), which took 799 GB at east and
555 GB at west. Storage nodes ran 5dd1d0e, whose storage code is the same, until they restarted.

| Seconds into the load | Fault |
|--:|---|
| 12 to 31 | The link was cut and healed |
| 33 to 41 | An east voter was paused |
| 44 to 59 | A storage node of each site lost power |
| 70 to 77 | A link node of each site, which voted and paced, lost power |
| 90 to 98 | Every storage and link node of west lost power |
| 143 to 155 | Two east storage nodes lost power |
| 161 to 179 | An east storage node was cut off |
| 178 to 183 | An east host was killed, while disks were read back |

- The checker was told of no outage, so it excused no lost write. All 179 exports matched, and none of 118 runs of `verify` missed a chunk.
- Only `gc` failed for a fault, while west was down. Its other cycles took 5 to 26 s, and 37 freed space.
- At the end each site stored exactly as many bytes as before.
- It is one run. No host lost power, and the trials of P5 and P6 do not run with `--config`. Afterwards the logs of link nodes and
  hosts were searched for panics, but not those of storage nodes.

## With lowered limits

The checker's flocks are too small to take some paths through the code. Apply a patch from `promise-checker-0.5.0/`, for release 0.5.0, before
building, and they do. Every promise must still hold.

| Patch | What then happens |
|---|---|
| `sizes` | Every disk counts as large, a miss brings what follows it, and the index often saves checkpoints |
| `guests` | Bulk waits for a lull, nodes that are kept for guests give a task up at one miss, hosts pass over any node that lags, and credit and the caches for misses are small |
| `walks` | Tasks are handed back early, a branch's seal vouches for two leaves, and every move samples whether it fits |
| `relief` | Every task that takes 50 ms goes to a second link node too |
| `rooms` | Each stage of a link node holds one piece. Too slow for the trial of P5 on emulated machines |
| `slow-source` | Each piece waits at its source, so that guests' chunks can overtake it |
| `trace` | No limit changes, but nodes log each use of a rare path |

These runs passed, on processes and with `trace`. The first row had the options of the fast link above, and the rest `--seconds 300 --nodes 7 --link-nodes 5`.

| Patches | Commit | Seeds | Misses | Read ahead at the source | Served from a piece behind a miss | Lagging node passed over | Waits for a lull | Spare tasks done, given up |
|---|---|---|--:|--:|--:|--:|--:|--:|
| None | 6f85f42 | 913, 914 | 2,691 | 753 | 5 | 136 | 0 | 122, 36 |
| `sizes`, `guests`, `walks`, `relief` | 6f85f42 | 921 to 923 | 309 | 247 | 29 | 88 | 34 | 186, 61 |
| The same | cb033d8 | 971, 972 | 170 | 163 | 19 | 55 | 40 | 281, 25 |
| `sizes`, `guests`, `rooms` | 6f85f42 | 931 | 142 | 93 | 2 | 33 | 9 | 39, 35 |
| `sizes`, `guests`, `slow-source` | 6f85f42 | 941 | 72 | 52 | 2 | 30 | 14 | 79, 11 |
