# Overload that does not feed itself

## The problem

A returning site of 40,000 disks had up to 97% of its commits refused for minutes. `examples/busy` repeats that with the catalog alone. It finds the
peak of 2,048 callers, begins three times as many transactions for 30 s, then 0.3 times as many for 15 s, and checks every count.

| Cause | Change |
|---|---|
| Every caller's request went to the leader, and again after 5.4 s | A window of 256 for each client and priority, which shrinks with each refusal |
| The leader logged every copy, long after its caller had gone | It refuses after 0.3 s in line, and answers a repeat without logging it |
| A transaction's commit queued behind all newer reads | Begun work goes first |
| 65,536 other transactions made one "forgotten" | Fates are kept by client, until that client says that they are settled |
| A read at a revision scanned all history since, or expired, and a lagging mirror reloaded its table | Each row points to its last change, and an unchanged row needs no history |

## Figures

`busy 130000 2 flood`, in memory, on a machine that other work overloaded one to seven times. That load moved during the runs.

| | Useful work in each 5 s, % of the peak | Guests' calls done | Backlog gone, s |
|---|---|---|---|
| Before, three runs | 36 to 81, then 11 to 36, then **0** | 3 to 9% | 20 to 36 |
| The changes above, one run | 94, 82, 63, 84, 96, 103 | All, median 0.23 s | 25 |
| With [shared entries](catalog-speed.md) too, one run | 86, 117, 111, 101, 37, 99 | All, median 0.43 s | 26 |
| With shedding too, four runs | Means of 75, 113, 85 and 105. The worst 5 s was 50 | All, medians 0.16 to 0.75 s | 4 to 7 |
| The same on a quiet machine's disk, three runs | Means of 74, 107 and 79. The worst 5 s was 54 | All, medians 0.16 to 0.19 s | 4 to 9 |

In the last row a second catalog shared the disk for the first 25 s or so. **So 80% was met in four runs of seven,** and no run had a machine to itself.
No run of the new code had an election or showed a host down. One of the old had three elections.

## Wrong guesses

- **Serving a backlog from both ends would be recovery enough.** Over 5% of new calls stayed slow for all 15 s, behind 19 s of backlog.
  A shorter deadline would fail a burst that only needs time. So a line sheds only once a request has expired in it while replies kept coming.
- **A caller can hold its own place in the window.** A future that is left unpolled would keep it for ever, so each request is a task.
- **An old file can be converted at its first write.** That copies the log, and `crash-upgraded-lone-voter-dies-on-full-disk` had no room for it.
  Old entries now stay until the first checkpoint.

Not built: newest first, which would starve a large closed crowd, and judging conflicts before logging.

## Exactly once

`once_model.rs` tries every order of late, repeated and unanswered copies against the real table of fates, with room for one client: 78,962 states.
Each of three guards is needed. The simulation runs its faults a second time with a leader that has room for two requests.
