# Limiting each disk's I/O

Two projects had cut a neighbour's synced writes to a tenth. `bench/neighbours.sh` shows it: one project writes 4 KiB and
syncs, while two others each keep 32 writes in flight. All share one host and three storage nodes, on one machine with the
data in memory. The figures are medians of three rounds, and the limit is 2,000 operations and 20 MiB a second.

| The neighbours | Synced writes a second | Of idle | p99 of a sync | Each neighbour |
|---|--:|--:|--:|--:|
| Idle | 1,005 | | 4.0 ms | |
| 1 MiB writes | 91 | 9% | 29.5 ms | 260 MiB/s |
| 1 MiB writes, limited | 821 | 82% | 4.6 ms | 20 MiB/s |
| 4 KiB writes | 378 | 38% | 7.6 ms | 13,181 a second |
| 4 KiB writes, limited | 595 | 59% | 6.0 ms | 1,989 a second |

Both limits are needed: 20 MiB a second would allow 5,120 small writes. Small writes hurt more than their bytes suggest, and
what they cost the neighbour was not traced. With the data on a disk that other work was using, one round gave 108 idle,
20 beside large writes and 72 with the limit. A limit bounds each disk and promises nothing to the others: many limited disks
still add up.

## Where the limit sits

| Place | Verdict |
|---|---|
| QEMU's own throttling | It would not bind `--disks-only`, where the customer's hypervisor connects. Not built |
| Fair queues on storage nodes | They would need no setting, and leave spare capacity usable. But a provider sells a number, and every call would have to name its project. Not built |
| **The agent's NBD export** | Every request passes there once, whoever runs the guest. Each agent watches one small table, so a change applies at once |

A request pays before it is served, in a fair queue for each disk. A bucket that allows debt would make a client that
hung up leave its debt to the next, and would not let waiting requests go when the limit is raised.

QEMU cannot pause a guest until its requests are answered, so a tight limit would have stretched a live move's pause by the
length of the queue. The limit therefore ends with the launch, which is just before the pause. A real guest that appends and
syncs made 331 appends in 5 s, 13 at 10 operations a second, and 322 once that was lifted. Held to 1 KiB a second, it moved
live with a pause of 176 ms, in one run.
