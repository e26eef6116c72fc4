# Cases that start from stored sites

**Problem.** 35 cases started on 0.8.0, which CI built from the history. With 0.9.0 as the last release it would have built both, at about 35 minutes of processor time each, and one more at every release.

| The case is about | Cases | Now |
|---|--:|---|
| Data that 0.8.0 wrote: holes, bundles, backups, full disks, records of jobs | 19 | Its first half ran once on the real 0.8.0, and `cases/stored` has the result |
| Running beside older programs, or guests that they started | 16 | It starts on the last release |

**Three things stood in the way.**

| Obstacle | Tried or weighed | Taken |
|---|---|---|
| The disks are random bytes, up to 48 MiB a case. They must stay so, or a capped link would carry them at once | Compressible data changes what the cases do | All random bytes come from one seeded stream, which `zstd --patch-from` takes as its reference. The 19 archives have 1.6 MB in all |
| Stored sites age. Receipts and jobs go after a week, a lock after 30 days, certificates after two years | Issuing new certificates, as the releases' fixtures do, mends only the last | The nodes' clock goes on from the moment of storing |
| Paths and addresses are in the records | Rewriting them needs knowledge of each release's formats | A mount and a network namespace give each run the same ones |

**A wrong guess.** I first let the nodes see a reboot, which seemed the simplest true state. `hang-stop-waits-behind-arrival-with-no-room` then failed, on 0.9.0 too.
Voters that have rebooted abstain until more of the others answer, as documented, so the host never reached the catalog before the case made it full.
The archives now hold the boot's id and what voters keep in memory, so the nodes see a restart, as they did in the live cases.

`tar` also turns allocated room into holes, which would free a full disk. The manifest lists it, and the case with forty guests requires that its disk is as full as it was left: 4,096 bytes free.

**Cost.** Each case now meets one history, where each run used to make a new one. They need root. `leak-running-guest-keeps-addresses-it-has-lost` no longer sees a guest without a filter get one, since 0.9.0 starts none such.

**Deleted with them** was the code that served only older programs: request ids as 0.8.0 recorded them, moves that it left unstarted, and the marks, hooks and sockets of 0.7.0's agents.
The first two read records that are pruned after a week. So an upgrade now needs a week on 0.9.0, and a new launch of guests that 0.7.0 started.
