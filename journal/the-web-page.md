# The web page

## The problem

The page was one table of jobs. A tester, a model, tried it with about 100 flocks. An evacuation was row 88, a failed failover was lost among 150 stalled
jobs, a standby showed no ages, a site at 93% was a green "ok", and the nodes were 43 phone screens down. Its one call, `/v1/night`, asks every storage node and
crosses the link, and holds every node's record, so at 1,300 nodes it would be about 500 kB (calculated).

An operator asks three things: are we safe, what is happening, and what needs me? Each call was to take under 100 ms and 200 kB with 1,000 flocks.

## Where the figures come from

| Option | Outcome |
|---|---|
| The page calls the routes of `status`, `ls` and `job ls`, and adds up | Not built. `status` takes a round trip of 80 ms, and every open page would repeat the work |
| New routes that each read afresh | Not built. They have the same floor, and two parts of one screen could disagree |
| Every link node always keeps a survey | Not built. A site may have hundreds, and nobody is looking |
| **A link node renews one survey while it is being asked, and each route cuts 25 rows from that** | Chosen. Figures are a few seconds old, and the reply says how old. The first call after a quiet minute waits |

Whether a failover would work is not worked out again. The node runs the command's own dry run, in a slower loop, so the two cannot disagree. A
destination learns of a plan by asking its partner, which sends a plan that has ended only once.

1,000 flocks and 37,000 VMs on 12 nodes, in the developers' profile, at a load of 65 to 96 on 32 cores. Medians of 15, and of 3 for `/v1/night`.

| | `/v1/night` | The new calls, first version |
|---|--:|--:|
| The standby | 132 ms | 9 to 19 ms |
| The home | 250 ms | 14 to 50 ms |
| The destination of an evacuation | 3,231 ms | 88 to 200 ms |

In the evacuation a reply of 1 kB took as long as one of 58 kB. Every request went to the busy catalog three times: for its token, for its token again after the
body, and to ask whether the catalog is vouched for. The page's requests have no body, and the survey now asks the last question, which leaves one.
A cache of tokens would save that too, but a revoked token is promised to stop at once.

A second run, with 40,228 VMs and at a load of 86 to 127, gave medians of 2 to 5, 3 to 26 and 16 to 67 ms. Not all of that is the change: `/v1/night`, which it did not touch,
fell to 102, 119 and 288 ms. In the evacuation five of the twelve calls still had a slowest time over 100 ms, and the worst was 270.

## The figures that disagreed

**87% arrived beside 2.5 MB of 300 left.** The share came from the disks' maps, which count shared data for each disk, and the bytes left count it once. Both were
true. The share is now the bytes that have landed over those and the bytes left, so it is the same figure, and costs no call for each job.

**Forecasts.** A plan's forecast went by its pace since it began, and counted each flock as 64 MiB that is done only when the flock is. 48 MiB crossed at 8 Mbit/s, which took 51 s.
These are the seconds that `job show` forecast at a quarter, a half and three quarters of that, when 37, 25 and 13 were left. One run each.

| Flocks | Before | The recent pace, with no step left out |
|---|--:|--:|
| 12 of one disk | 66, 36, 19 | 40, 25, 13 |
| 3 of one disk | 255, 45, 18 | 36, 25, 12 |
| 3 of ten like disks | 7, 8, 5 | 36, 25, 12 |

My first fix only scaled a flock's weight by the pace, since the complaint was of forecasts that were too long. The browser's test then showed "45 s left, on time" beside
89 MB at 150 kbit/s. Data that the destination holds is settled at once, and passed for speed. That error is the worse one, and the old forecast had it too: see the last row.

No sum over the present records can tell such a leap from a steady walk through data that is mostly held, so the forecast needs a history.

| Where | Outcome |
|---|---|
| In the browser, as the time left of jobs was | `job show` and `late` would stay wrong, and a reload would forget it |
| In each link node that is asked | Two nodes would disagree, and a first `job show` would have none |
| **In the catalog, written by the plan's runner** | Chosen. One small commit every 2 to 10 s while a plan makes headway |

A screenshot then caught "11 s left" just after a late leap, so the steepest step is also left out if it is eight times the rest. A leap that spans two marks still
makes the forecast too short until it leaves the window.

## Smaller choices

- **Libraries.** Preact, HTM and uPlot are 66 kB together, and need no bundler. Preact adds every value as text. Its hooks would need an import map, and so an inline script, so the page does without them.
- **Types.** A script of 20 lines turns `openapi.json` into types, so `tsc` fails if the page reads a field that the site does not send. The props inside templates are not checked.
- **Signing in** is still the browser's own dialog, so no file is served to a stranger. A token was stuck because the page answered it with 403, after which a browser does not ask again.
- **93% full** is a warning of the page and of `status`, and leaves `state` alone. Scripts that wait for `ok` would otherwise stop at a site that works.
- **A plan's chart** needs no stored history, since its jobs have their ends. **Space** has one record of 200 samples, thinned by age. Its growth is a median of slopes, because a node that is down takes its bytes out of the sum.
- **The dashboard's** queries are run by `promtool` over a real site's metrics. It has not been opened in Grafana, of which no package was to be had.
- **What the screenshots found** and no test had: stray zeros from `0 && …`, 0% beside "all has arrived", and a plan's time left beside all jobs' bytes.
