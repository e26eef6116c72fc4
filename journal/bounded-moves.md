# Bounding a move's pause and its length

## The problem

`--when complete` stopped the guests after five rounds whatever was left, which took 27 s for a busy writer. And a move either sent only its boot set first or
all of it, with no way to use the time that a business allows.

## `--max-pause`

The forecast is the last round's time, plus its growth over the one before. A round is timed from before its cut, so it includes folding, comparing and round trips.

| Not built | Why |
|---|---|
| Changed bytes over the link's rate | Coding, look-ups and other jobs decide a round's time as much as its bytes do |
| Extrapolating rounds that shrink | They shrink towards a fixed cost, so that forecast is too short just where it decides |
| Trusting one short round | It says nothing of how fast the guests write |

A burst during the shutdown is not foreseen. The move overran its pause at first, and now [gives up](bugs/promise-shutdown-burst-overruns-pause.md), which costs a second boot.

### Slowing a writer

At first a guest that outran the link only failed its move. It may be slowed by at most half, and for at most a minute.

| Way to slow it | |
|---|---|
| A rate limit at half of what it wrote in the last round | Not built. A guest that was quiet in that round and then has work to do would lose nearly all of its speed |
| QEMU's processor throttle | Not built. It works only during a migration, and not for another hypervisor |
| **Hold its writes for as long as they were just let through** | Chosen. It needs no measurement, and cannot take more than half of any guest's time |

A hold lasts 10 to 100 ms and covers all of a VM's disks, since holds on two disks would add up. The runner renews a lease of 2 s, so no failure leaves a guest slowed.
Slowing begins at the first round without headway: each further one adds to a backlog that must clear within the minute. A writer that keeps to a schedule and catches up between holds is not slowed, and its move fails as before.

`hot_figures BINARY 25 pause LOAD 3s` moves 64 MiB. Single runs, on a busy machine:

| The writes need, of the link | Failing only | Slowing |
|---|---|---|
| About 1.2 (`LOAD` 1.3) | Failed after 63 s | Down for 2.3 s. Writes fell from 14 a second to 7, for 55 s |
| About 2.5 (`LOAD` 3) | | Failed after 104 s. Writes fell from 30 a second to 15 for 61 s, and then were 30 again |

The lease made that 61 s, so renewals now end 2 s before the minute does. Run again, the first guest was down for 2.6 s and the second was slowed for 60 s.
The first needed nearly all of its minute both times, so that is about the most that slowing can carry here.

## `--within`

It is a usual move whose previews are brought whole. Rounds of snapshots would not do: one that has begun to arrive may be launched, so it must finish before the next is taken.
Nothing can launch a preview, so the hand-over may replace it at any moment, and seals keep what has arrived.

A shutdown's length is unknown. We first allowed 30 s, since all of `--timeout` leaves nothing to send in under two minutes, and by an oversight nothing for guests that a hook stops.
But being on time is the promise, and the operator can shorten `--timeout`, so it now allows all of that. A forecast from the flock's last shutdown was not built: it knows nothing the first time, and is wrong on the day of an update.
With a stop hook that takes 45 s, `--within 70s --timeout 50s` and more data than 10 Mbit/s could carry, the guest ran after 112 s before, and after 62 s now.

`hot_figures BINARY 25 within SHARE` moves 1 GiB, which takes 135 s of the link, under a guest whose writes need 6% more. These are single runs on a busy machine, with `--force`.

| The bytes take | T, s | Margin of a tenth: running, s | Complete | Margin of a twentieth: running, s | Complete |
|---|--:|--:|---|--:|---|
| 0.75 T | 180 | 153.6 | yes | | |
| 0.8 T | 169 | 152.4 | no | 163.6 of 171.5 | no |
| 3 T | 45 | 41.1 | no | 44.9 of 45.4 | no |

The first margin was a tenth of T, and the hand-over used under a second of it. Both moves at 0.8 T kept their time but **missed the target of landing complete**. With the guest's writes their bytes took about 0.85 T.

We meant to redesign the last rounds for that, but first logged them, and the miss did not come back. The rounds had not changed, and we do not know what had.

| The bytes take | T, s | Running after, s | Complete |
|---|--:|--:|---|
| 0.8 T | 168.9, 166.9, 166.8 | 151.0, 149.8, 154.5 | yes, three times |
| 0.85 T | 156.9 | 149.3 | no |

In the first, the rounds took 140.6, 8.7 and 1.0 s, and the last changes 0.5 s. That is 1.12 times the bytes' own link time, half of the excess being the guest's writes. With the margin of a twentieth, the limit for this guest is just under 0.85 T.
