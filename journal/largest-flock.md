# The largest flock that can move

1,024 VMs of 12 disks were within the stated limits, and imported. Their move stopped them and gave them up, and the destination then
retried for ever a transaction that the catalog refused. The stated limit, 26 disks each, had been chosen to fit one snapshot record.

## Where the bytes are

Each transaction over 1 MiB in one such move, with disks of one block, no boot profiles and no earlier version:

| Transaction | MB | Writes |
|---|--:|--:|
| Import | 12.9 | 36,871 |
| The source records its preview | 4.7 | 5 |
| The destination records the offer | 3.9 | 6 |
| The source gives the flock up | 10.0 | 36,872 |
| **The destination takes it** | **19.5** | 36,872 |
| It assigns hosts | 2.0 | 2,049 |

The limit was 16.8 MB. A root is up to 128 bytes of JSON, and with a profile and a basis the taking writes 15 for each disk. So a
real flock needs about 2.6 kB a disk where this test needed 1.6, and a limit raised to fit the test would have failed on the second night.

## Options

| Option | Verdict |
|---|---|
| Create the disks in batches, then switch | The hand-over stops being one step, and its model must cover half-made flocks. Import, restore, clone and the return of a refused flock would each need the same at 26 disks. Not built |
| Compress a transaction, or send it in parts | General, but a voter of release 0.5.0 would apply such an entry differently during an upgrade. And 80,000 writes overrun the leader's history, which restarts every other open transaction. Not built |
| **Raise the limit to what a frame carries, and state a limit for the flock** | Only clients check the limit, so old voters need no change |

The limit is 35 MiB: a frame has 40, and up to 4 of earlier entries may share it. New disks no longer write three empty fields or delete
a hold that cannot exist, which saves about 100 bytes and a third of the writes.

A count of disks alone would not be true, since names of 128 bytes stand in each key, and a VM's description is written three times.
So a formula bounds the bytes. An import is refused by it, and so is a move when it is offered, for flocks that are stored already.
Tests hand over the largest flocks that it allows, with short names and with the longest, to a real catalog.

## Result

On two local sites of three nodes and two hosts, 2 ms apart, with the development build on a busy machine, once each:

| 1,024 VMs of 12 disks | `move` returns | From stop to start |
|---|--:|--:|
| Stopped, with only the limit raised | 11.0 s | 8.6 s |
| Served with `--disks-only`, at a load over 200 | 25.6 s | 12.5 s |

1,024 VMs of 26 disks are now refused at import, which says that about 13,000 disks would fit. No guests ran in these tests.
A destination of release 0.5.0 still has the old limit and no check.
