# `status` without waiting for the link

## The problem

`status` asks each partner about its schedules and its flocks. If any job was open it then asked again, to see whether the partner's catalog answers. It took 99 ms with no jobs, 186 ms beside schedules, and seconds in an evacuation.

## Options

| Option | Outcome |
|---|---|
| Let the first answer stand for the second question | Done, for every site |
| Always use what was last heard | Not built. `status west` straight after a command at east would miss that command, and scripts do just that |
| Wait briefly, and then use what was last heard | Not built. It still takes a round trip at rest, and whether it is current would depend on the load |
| **A site with over 100 flocks asks every second, for five minutes after each report** | Chosen. An answer is used for 3 s, and not once any call to that site has failed. The report gives its age |

Naming the flocks in a problem also listed and decoded every flock's record. It now uses [the kept table](kept-reports.md).

## Figures

The developers' profile, a round trip of 80 ms, and a load of 110 to 140 on 32 cores. One run each.

| Median, ms | bc1f6946 | Now |
|---|--:|--:|
| 104 flocks of one VM, at rest | 122 | 38 |
| 128 flocks of 40 VMs on 16 hosts, at rest | 155 | 105 |
| While those are evacuated | 390 | 600 |
| The slowest then | 2,650 | 2,740 |

**It is no quicker in an evacuation.** There it waits for its own site, whose nodes were short of processors, and not for the link. The first report after five quiet minutes takes a round trip.

Five of its reads of the catalog were made in turn, and are now side by side. That was not timed.
