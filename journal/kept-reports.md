# Reports that read no whole table

## The problem

`status` fetched and decoded every disk and VM, and asked three nodes about each journal segment. A page of `job ls` read every job, and the web page was sent them all.

## Options

| Option | Result |
|---|---|
| Stored counters | Not built. Every launch would conflict on its host's |
| Stored indexes of jobs by time, and of disks with journals | Not built. They add a write to each attachment and job, and need a migration. A job's state depends on three records, so a filter would still read them all |
| A mirror | Not built. It lags, so `job ls` could lack a job that was just made |
| **Tables kept at each link node, which fetch their changes when they are read** | Chosen. They are as new as a list, cost nothing while nobody asks, and change no stored data |

The first report after a link node starts still loads the tables, and each walks them in memory. Each storage node is asked once about all its segments.
The page gets 150 jobs and the sums of the rest, and sends its search to the site. A metric by job names at most 50.

## Figures

200 flocks of 40 disks, with 400 jobs stalled.

| kB | Before | After |
|---|--:|--:|
| The page's call | 1,278 | 115 |
| Metrics | 233 | 59 |

Times were taken at a load of 100 to 300, and say little: `status` with a dead partner took 630 to 730 ms before, and 170 to 270 ms after. So 50 ms is not shown here.

`ls` and a search of the audit log still read their tables, and so does `status` for flocks while it has a disk to name.
