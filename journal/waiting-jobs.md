# Jobs that wait for another site

## The problem

After a failover each flock has two jobs that need the dead site: its promotion and its schedule's copy. Each tried again every second,
stored its error whenever that named another node, and every 2.5 s read its 40 assignments and pinged their hosts, in case another link node could do better.
The least that this could cost is one probe for each site and link node.

## Options

| Option | Result |
|---|---|
| Back off for longer | Not built. The old home would be fenced that much later when it returns |
| Wake a job only when the site answers | Not built. A job can stop needing the site, as a copy does whose schedule is turned off |
| Have each parked job watch its job, flock and schedule | Not built. That is three long polls a job |
| **One prober for each site, and parked jobs take turns to look for themselves** | Chosen. The cost does not grow with the jobs, and a few jobs behave as before |

A job whose guests or deadline depend on the outage is never parked. The supervisor works out each queue's head once for each change, where every waiter used to.
Fences, and the censuses that wake together, go through a throttle of 16 for each link node. A place lasts at most 3 s, so a fence that is stuck delays no other for long.

## Figures

200 flocks of 40 disks, with 400 jobs waiting, over 10 s at the surviving site. These are single runs of release builds on a machine with a load of 100 to 300, so only counts and processor time mean anything.

| | Before | Five looks a second at each of three link nodes |
|---|--:|--:|
| Cores, less those of the same site with no jobs | 2.3; 2.7 in another run | 0.15 |
| Commits a second | 263 | 0.3 |
| Reads a second | 5,820 | 253 |

I had guessed 3 ms for a look. It is 10 ms, so with over 100 parked a node now makes one a second. That was not measured, and neither were the changes one by one.
The price is that among 2,000 parked jobs, a copy whose schedule was turned off can show as stalled for 11 minutes. It sends nothing.

## A job's own commits

A snapshot's hold is opened with its job, and the audit log's entries share commits. An outcome waits 20 ms for another entry to share one.
So a snapshot has two commits of its own and up to two for the audit log, where it had five. With 40 more for the disks at that time, the count fell from 45.0 to 43.2 with 16 at once,
and to 43.6 one after another. An entry is still stored before its request acts, which rules out putting it in the request's own commit.
