# Totals of jobs

**Problem.** Three places added jobs up: the page's script, the server's sums of unlisted jobs, and the metrics. Each chose its own jobs, and none had been
taught about plans. An evacuation's bytes showed twice, and a failed failover not at all.

| Option | Outcome |
|---|---|
| Leave plans out of the sums | Flocks that wait for their turn in a plan have no job, so the bytes left would be too few |
| Leave a plan's moves out | A destination has the moves and no plan, so each site would need its own rule |
| Give each byte to one job | Chosen. The rows of `/v1/night` then add up too, for programs that sum them |

`Flocks::apportion` leaves a plan the bytes of the flocks that have no job, and other jobs that send nothing none. `Totals::of` makes every sum.
`job ls` still shows a plan's whole bytes, now from the same report as `job show`.

The time left stays in the page. It needs a minute of samples, and the server keeps no state. The link's history has compressed bytes, which do not say how fast logical ones settle.

**Cost.** A list of jobs reads the items of each plan under way, and a scrape or a refresh of the page reads them twice. That was not timed.
