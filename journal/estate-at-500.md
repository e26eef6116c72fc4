# An estate of 500 flocks

One run of the release build of 0dc5629e, on a shared 32-core machine whose load was not recorded, with the data in memory:
`flockshift bench estate --flocks 500 --seed 4 snapshot evacuate protect reports failover wait return restart`, ended after 400 s.

| Step | Seconds | Commits | Processor seconds: hosts, others | |
|---|--:|--:|--:|---|
| Set-up | 7 | | | |
| Snapshot | 2.1 | 6,780 | 17, 22 | |
| Evacuation | 24.3 | 31,883 | 122, 348 | 64 commits a move |
| Boots | 3.5 | 4,567 | 28, 33 | No write lost. Writes' p99 was 0.056 s |
| Schedules of 15 s | 43.4 | 31,155 | 63, 557 | First copies took 13.4 s |
| Reports, beside those | 17.5 | 14,563 | 25, 181 | `status` 203 ms and 8 kB, `job ls` 6 ms and 57 kB, the web page 219 ms and 93 kB |
| Failover | 3.8 | 3,598 | 21, 26 | The last was served after 2.8 s |
| Boots | 2.5 | 4,834 | 25, 24 | Every byte was right. 14.7 s of work was lost |
| Waiting for the dead site | 10.0 | 9,741 | 31, 71 | |
| The old site's return | **Did not end** in about 280 s | | | The cause is not known |

Boots took 1.3 s for 200 flocks and 3.5 s for 500, but [67 s for 1,000](estate-figures.md) on another machine. Neither that run's stall nor its 36 s writes showed at these sizes. The boots after a restart ran only at 200.

With 200 flocks, `restart evacuate` failed: a VM "cannot be stopped safely: a client left without NBD_CMD_DISC". The restart probably cut off a write, and the benchmark's hosts have no `status_hook`.
