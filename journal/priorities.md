# Priorities on a short link

**The problem.** The link sent the shortest job first, so the flocks that wrote most fell behind, however much they mattered.
In `bench/short-link.py --equal`, two such flocks' copies got 65, 71 and 78 s old at an interval of 10 s.

| Option | Verdict |
|---|---|
| Strict priority | Not built: a high flock that outruns the link would take seven eighths of it for good |
| Weighing a job's size by its priority | Not built: enough small jobs still starve a large high one |
| Demoting any copy that lasts over its interval | Not built: it punishes copies that only waited |
| Strict priority, and last place for a copy whose share of the link's time passes its interval | Chosen |

With priorities the two got 22, 26 and 42 s old, in runs that alternated with those above. The others paid: normal flocks went from 24–40 s to 51–73 s, and low ones from 15–17 s to 63–77 s.
Read from the standby's disks, the high flocks lost 20, 17 and 27 s of work at the end, against 67, 66 and 80 s. The cause of the 42 s was not looked into. The machine was heavily loaded throughout.

Beside a high flock that wrote 1.5 times the link, no other copy got older than 35 s, and both sites named that flock and no other in all three runs. Demotion was not measured apart from priority.

Ten flocks fill no queue, so these figures are the link's order alone. The queues' order has only a unit test, and the separate 16 places for high flocks' cuts have none.
