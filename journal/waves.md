# Waves

## The problem

After [two steps](fresh-copies.md), a nearly idle turn of a schedule still took 9 commits, 470 calls and 188 ms. The cost followed calls and commits, and those followed the two jobs of each turn.
So 32 cores could carry about 180 turns a second with nothing left for guests. The aims were 1,000 flocks that lose at most 10 s, and a turn of 3 commits, 100 calls and 30 ms, or 220 ms with 40 changed disks.

## Result

`bench/turns.py`, with flocks of 40 disks in a project other than `default`, and 5 storage nodes and 16 hosts at each site. These are single runs of developers' builds on a 32-core AMD EPYC VM with the data in memory.
**The machine was never quiet.** Counts hold, and processor times vary by a fifth. A turn's figures include the guests' writes and all background work.

| Flocks, one busy disk each | Load | Turns a second | Cores | Commits | Calls | ms | Work lost, median and worst |
|---|--:|--:|--:|--:|--:|--:|--:|
| 100, every 10 s, by jobs, [on an idle machine](fresh-copies.md) | | 10 | | 9.1 | 470 | 188 | |
| 100, every 10 s, by the first waves | 95 | 10 | 1.4 | 3.1 | 217 | 135 | 5.6 s, 10.0 s |
| 400, every 5 s, the same | 208 | 73 | 3.7 | 1.1 | 90 | 50 | |
| 1,000, every 5 s, the same | 91 | 187 | 8.9 | 0.8 | 87 | 47 | 1.9 s, 7.2 s |
| **1,000, every 5 s, now** | 85 | 211 | 7.0 | **0.7** | **46** | **33** | **2.7 s, 7.8 s** |

| 60 flocks, every disk busy, every 5 s | Load | Turns a second | Cores | Commits | Calls | ms | Work lost |
|---|--:|--:|--:|--:|--:|--:|--:|
| By jobs, which fell behind | 191 | 5.6 | 5.5 | 59 | 3,441 | 980 | |
| The first waves, which fell further | 160 | 2.5 | 4.2 | 32 | 5,878 | 1,674 | 20 s, 32 s |
| **Now** | 81 | 12 | 3.6 | 10.8 | 945 | **301** | 2.7 s, 5.7 s |

"Now" has the three mends below, and also the link's [convoys](convoys.md), which batch a pull's slightly changed disks. No run left only those out, but calls to storage nodes fell from 37 to 7 a nearly idle turn.
Of a busy turn's 945 calls, 596 are the guests' own writes.

So the aims for work lost, commits and calls are met at 1,000 flocks, and those of 30 and 220 ms are missed. Few flocks have few to share a wave with, and carry more of what an idle site costs.
A release build [on a quiet machine](beside-the-release.md#schedules) later met the 30 ms.
Not run: 1,000 flocks with every disk busy, a minute's cut of the link, and an evacuation beside waves.

## The design

| Question | Options | Chosen, and why |
|---|---|---|
| What records a wave? | A job with a runner and a takeover, or nothing | **Only a hold.** A wave is never resumed. Its flocks' schedules see what is missing and begin jobs, so no recovery was written |
| What does it do about an unusual flock? | Learn each case, or decline | **Decline.** Terms, homes, plans, holes, damage, restores and every error text stay with the jobs. A wave checks that nothing of that kind is new, in the commit itself. A failing copy is still a failing job, so `show`, `status` and the alerts needed no change |
| How is a flock kept from other jobs? | Take its lock, or check afterwards | **Check.** A lock is one more rewrite of each record, and a dead node's would need an heir. The attachments show that no disk had another writer, and the record that no job has got ahead |
| One cut for all, or one each? | One protocol run over every host, or bundled messages | **Bundled.** Each flock has its own coordinator and tickets, so the cut's model stands as it is. With one run, a paused host would hold every guest for 2 s and void every cut |
| Is the snapshot listed as arriving? | As a job does, or only once whole | **Only once whole.** Nothing can then depend on a wave, so the home pins nothing, keeps no need, and owes no word. The price is that a clone cannot start from it early |
| One tree of chunks for the wave's roots, as the study had it | | Not built. Only kept snapshots would have had names, which is a second set of rules |
| When does a wave leave? | When enough are due, or on a beat | **On a beat,** a fifth of the interval. The wait comes before the cut, and is the same in each interval, so it adds nothing to a copy's age |
| One transfer, or one for each project? | | **One for each project,** under one hold. One project's pieces must not be coded against another's |
| Which sites? | All, or those with over 50 schedules | **Over 50.** Below that there is little to share, and `job ls` shows every copy |

**Idle disks stay out of the commit.** A job's commit checks each idle disk's record. For a wave that is 2,000 records, and by reckoning one of them would change during most attempts.
So a read checks them first, and the commit relies on the last snapshot's pin for any root that this has too. If a commit still fails or conflicts twice, each half of the wave is tried by itself.

**Quotas** are checked twice: each flock by the function that admits a job, with its writes discarded, and the commit as a whole by the one that ends every command. The first alone would let each of 64 flocks take the last place.

## Each part by itself

[These switches](waves/switches.patch) left one part out at a time. The runs had 150 flocks with one busy disk, every 5 s, which makes waves of about ten. The first three ran side by side at a load of 150, and the others at 85.

| Left out | Commits | Reads | Calls | kB | ms |
|---|--:|--:|--:|--:|--:|
| Waves, so jobs do everything | 8.9 | 84 | 308 | 1,317 | 155 |
| Company, so each wave has one flock | 8.4 | 43 | 255 | 569 | 115 |
| Nothing | 1.6 | 17 | 120 | 518 | 67 |
| Shared transactions | 4.8 | 35 | 174 | 576 | 89 |
| Bundled calls to hosts | 2.2 | 21 | 190 | 554 | 85 |
| The shared pull | 2.2 | 20 | 149 | 558 | 83 |

So having no jobs gains a quarter, and sharing gains the rest. The lower three rows have no control of their own. All three have more commits, which the last two cannot cause, so only their differences in calls mean much.
Folds needed nothing new: a host's simultaneous ones already share commits, and a wave makes them simultaneous.

## What went wrong

| First try | What showed it | Now |
|---|---|---|
| A copy that ended began the next by a job, if a snapshot had been made meanwhile | The simulation made only nine copies by waves in a run. With copies slower than the interval, a flock that had left once never came back, and overload would have kept itself going | The next copy waits up to 5 s for the next wave |
| A pull had 6 s, and then each flock had 6 s by itself | With every disk busy on four cores, a third of the flocks were left out, and a turn cost 1,674 ms where jobs took 980 | A wave goes on for 40 s while all are slow. It gives up only at a stall, or on the slower half once that has had twice the time |
| Waves were formed at the beat, and then waited for a place | At an interval of 1 s on a starved machine, small waves queued and each turn took 3 commits | A wave is formed when it gets its place, so waves grow under load |

## The history in the flock's record

I was told to expect that this must move out first. With 12 snapshots it does not dominate: JSON is 4% of a profile of 400 flocks, and copying records a few more, against 38% in the kernel.

It will matter with a full default history. Two runs side by side, with 12 snapshots and with about 35, took 82 and 88 ms a turn, and 562 and 867 kB between nodes.
**By extrapolation, 103 snapshots add about 24 ms and 1.2 MB to each turn,** since the record is written three times to five voters. That was not run. It is the next thing to change.

## What is left

- **Reads of the catalog** are now the most numerous calls of a nearly idle turn: twelve, mostly as each schedule looks at its own records before and after its wave. A busy turn is mostly the guests' writes and their folds.
- A flock that is wholly idle takes no wave, and still costs two commits a turn.
- A flock with a guest to freeze is cut by a job.
- A straggler delays its wave by 4 s, or by about as long as the others took if that is more. It then sits out, for longer each time.
