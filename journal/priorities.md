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

## One burst

A flock that had outrun the link once was allowed one interval of it for its next copy, which went last and so covered many intervals. [It never recovered](bugs/wrong-one-burst-leaves-urgent-flock-last-for-good.md). These were reasoned for that case's figures, and only the last was built.

| Option | Verdict |
|---|---|
| Judge every copy by the time that it covers, and still send the next one last | It recovers, but at an eighth of the link that copy takes 96 s, after the burst's 48 |
| Begin every copy at its priority | A flock that writes 1.5 times the link gets most of it for half of each ever longer gap |
| Foretell a copy's time from its size | A large copy's size is known only as an upper bound while it is walked |
| **Judge by the time covered, and go last from the start only after two verdicts in a row** | Chosen. A flock that really outruns the link has its priority for part of one more copy |

A flock that writes between half and all of the link can still stay last beside other work, once two copies in a row have outrun it.

## Parts that leapt left the link half empty

**The problem.** At a quarter of the target's size, a backlog crossed at 131 MB/s with priorities and at 237 without, of 312 ([the run](where-the-time-goes.md#priorities-halve-the-link)).
A node with urgent bulk got seven eighths of the link at its next report, and lost that 30 ms later. A larger part is of use only a round trip and a source's work after it was given.
The others' windows drained meanwhile, and their slack shrank, since pieces piled up at their narrowed gates. An urgent copy at a node that had just given way waited behind that pile.

**Reproduced** in `schedule/simulation.rs`, which drives the real schedules, gates and parts on virtual time. Every node has an endless backlog, and urgent copies begin at random nodes. The round trip is 80 ms, and the source takes about 190 ms, as a busy site's does.
Each cell has how full the link was over 10 s, and then the median and the 99th percentile of an urgent copy's seconds. Each is one run with one seed.

| | 3 nodes, 2.5 Gbit/s, 5 copies of 2 MB a second | 6 nodes, 10 Gbit/s, 20 of 2 MB | 12 nodes, the same | 12 nodes, 2 of 60 MB | 12 nodes, and an endless urgent copy whose source gives 2 Gbit/s |
|---|---|---|---|---|---|
| Before | 66%; 0.53, 1.96 | 73%; 0.54, 1.41 | 72%; 0.74, 2.00 | 60%; 1.79, 6.98 | 29% |
| Only: a copy does not count during its look-up | 85%; 0.58, 0.86 | 75%; 0.62, 1.50 | 67%; 0.90, 3.23 | 75%; 1.78, 4.65 | 29% |
| Only: parts move over 1 s | 100%; 0.37, 0.43 | 100%; 0.37, 0.43 | 100%; 0.37, 0.45 | 100%; 0.60, 0.66 | 29% |
| Both | 100%; 0.37, 0.42 | 100%; 0.36, 0.41 | 100%; 0.35, 0.40 | 100%; 0.64, 0.70 | 29% |
| Both, and no claim once the gate has been empty for 150 ms | The same | The same | The same | The same | 50% |
| Both, and none while it has mostly been empty | The same | The same | The same | The same | 90% |
| That, over 0.3 s | 100%; 0.35, 0.42 | 100%; 0.35, 0.47 | 94%; 0.35, 0.58 | 92%; 0.68, 1.08 | 68% |
| That, over 2 s | 100%; 0.37, 0.40 | 100%; 0.37, 0.41 | 100%; 0.36, 0.42 | 100%; 0.74, 0.78 | 95% |
| **Chosen: both, over 1 s, and no claim if the last probe found the gate empty** | 100%; 0.37, 0.42 | 100%; 0.36, 0.41 | 100%; 0.35, 0.40 | 100%; 0.63, 0.71 | 96% |

An endless urgent copy at one node, with a source that keeps up, has 87% of the link in every row. Not counting look-ups matters only beside such a copy: with 20 small ones a second at 12 nodes, it keeps 69% and not 45%.

**The last column was a second fault,** which the simulation found and no run had shown. One link node cannot code seven eighths of 10 Gbit/s, yet its window was always full, so it kept the part. The others may not believe in a faster link than it does, so nobody took up the rest.
Under a cap the gate is always empty, so there a node still claims by its refusals alone.

Weights move in their logarithm. Among 12 nodes the ratio must reach 77, and a part that moved evenly towards seven eighths would grow by half in a single small copy.

| Not built | Why |
|---|---|
| A part by the urgent bytes that wait | A node's schedule holds only a few tasks of a large copy, so it does not know them |
| A leap after half a second of wanting more | Copies that last just longer would empty the link as before |

**The cost.** A large urgent copy at one node has its whole share after two or three seconds. With a quick source, a copy of 40 MB among three nodes takes 0.49 s, where it took 0.38.
In `promise-high-priority-gets-one-link-nodes-share`, the high move had 68 to 81% of the bytes in seven runs, against 68 to 74% in six before, at a load of about 300.
