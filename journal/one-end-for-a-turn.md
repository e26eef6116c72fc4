# One end for a turn

## The problem

Above 50 schedules a turn is a job, a wave or a skipped turn. Each listed by hand what a turn does, and testers found seven cases that passed at a small site and failed at a large one.
Three came from one field. A skipped turn's time was `Schedule::unchanged`, which has room for one snapshot, and which keep rules and locks never read.

## Where the time goes

| Option | Verdict |
|---|---|
| Make a snapshot at every turn | Not built. [It took 737 commits a second where skipping takes 27](many-schedules.md) |
| Keep the field, and copy it to the entry when the next snapshot is listed | Not built. It is the cheapest, but every reader would need both places, and forgetting one is the bug |
| Put it in the label, which travels with copies | Not built. A label is a snapshot's identity, and is compared |
| **`Entry::stood`** | Chosen. Whatever has a snapshot has its time. The step that dates new snapshots for locks sees it change, at either site |

It holds a stamp as well as a date, because `--keep-within` counts only time that has surely passed. A skipped turn takes its own node's stamp, so it asks no other for the time.
The standby's check carries every time that it may not have heard, and not only the newest.

**A wrong first thought** was to date periods by it too. A snapshot from 09:10 that stood until 15:30 would then share hour 15 with later ones, and lose its place, though it alone holds the state of 14:59.
By its own date it is the last of hour 9, and stays at least as long as a snapshot of 14:59 would.

## One function

`protect/turn.rs` decides whether the last snapshot stands, lists a new one if not, ends the failure and prunes. A copy's pace is judged at the standby, where a job and a wave use one allowance and one meter.

| For a wave's pace | Verdict |
|---|---|
| Leave a flock to jobs once its wave has taken longer than its interval | Not built. Under overload every wave does, and jobs cost more |
| **Share the transfer's link time among its flocks by their bytes** | Chosen. Data that compresses well is overcharged, and the next copy, a job, corrects that |

## The cost

A skipped turn rewrites the flock's record and not only the schedule's, at both sites. That record grows with the flock's snapshots. By reading, the turn makes no more commits than before. Its time has not been measured again: `bench/turns.py` does that.

## The older cases on the path for many

90 cases that set a schedule were run with 51 more at each site, and 77 passed. Four of the others count or evacuate all of a site's flocks, and nine wait for snapshots of an idle flock, or for its cut to fail. None showed a bug.
The checker for many flocks passed its 2,699 checks under brief faults, with 1,471 turns copied by waves.
