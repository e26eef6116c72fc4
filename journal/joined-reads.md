# One request for a transaction's joined reads

Timing every command on 2,000 flocks, on 2,000 queued jobs and on a flock of 11,264 disks left one gap. Lists took 0.05 to 0.15 s,
but `snapshot` and `restore` of the wide flock took 1 to 2.5 s with no data at all. They read a record for each disk, in joined
futures, and each read was a call to the catalog's leader.

| Design | Outcome |
|---|---|
| Give each caller a plural form that uses `get_many` | Not built. Reads are spread over the small functions of three crates, and the next one written would be singular again |
| A lock, whose holder fetches for all who wait | Not built. A future that holds it and is left unpolled would stop the transaction |
| One shared future that yields once and then takes the keys | Wrong. The second reader to poll it finishes the yield, so it batches two keys |
| **Each reader adds its keys and yields, and then awaits the shared future** | A lone read costs one more turn of the scheduler |

The test of the third design hung, for another reason: the first read fixes the transaction's revision, and all others wait for it.
That was so before, and still is.

Seconds for whole commands on 256 VMs of 26 empty disks, with `dev up --rtt 2ms` and `--disks-only`. Release builds took turns, three runs each,
on 32 cores at a load of 105 to 130. The later build has other changes too, among them [a trial commit](import-plans.md) in each import.

| Command | Before | After |
|---|--:|--:|
| `import` | 0.89 to 0.98 | 0.49 to 0.97 |
| `snapshot`, stopped | 0.36 to 0.48 | 0.11 to 0.13 |
| `restore` | 0.81 to 1.02 | 0.29 to 0.31 |
| `launch` | 0.83 to 0.90 | 0.61 to 0.72 |
| `snapshot`, running | 1.17 to 1.38 | 0.84 to 0.97 |
| `stop` | 1.30 to 2.90 | 0.79 to 1.06 |
| `move` | 3.09 to 3.21 | 1.47 to 1.84 |

The wide flock also showed that `export` kept two descriptors for each disk, and failed at a limit of 20,000. It now opens a file for each span that it writes.
