# Doubtful dates

Keep rules and `restore --before` went by the date of whichever node ran a job. Each earlier fix had added an exception, and five more cases broke the rules again.

**Chosen.** One link node dates the cuts of `snapshot` and of running flocks' schedules. Every label has a stamp: the date after the cut, a monotonic count, and a number for the process that was asked.
Two stamps of one process give the time that really passed, and how far the clock was set meanwhile. All that follows from this is in `retention/dates.rs`.

- A window counts only such time. A gap between two processes counts as none.
- A period keeps a snapshot if the dates say so, or if they would had the clock not been set since that snapshot.
- Imports, copies, moves and stopped flocks' schedules stamp with the clock of their own node. The rules do not rely on there being only one.

| Option that lost | Why |
|---|---|
| A site clock that never goes back | One step ahead would stand for good |
| The locks' clock | It stops while the site is down, and so names no days |
| Stamps with no common clock | Safe, but with several link nodes a window keeps more than its quota allows even when all clocks are right |
| One more period after a step ahead | Tried. The property test lost a snapshot at seed 8: a step also shifts where each later period begins |
| Monotonic time alone for periods | A clock that is put right looks like one that is set wrong |

**Left.** A clock that is wrong from the start of a process, and puts no dates out of order, cannot be told from a pause or a short one. It costs a window nothing, but a periodic rule can lose a period.

**A bound that rose.** With two clocks two hours apart, `--keep-daily 3` kept 3 snapshots, and its test now allows 7. The 3 came from excusing two hours of disorder, which was the bug: each clock's last snapshot of a day now stays.
Labels of earlier releases do not say whose clock dated them, so each that is out of order stays as long as its day does: 29 of 100 in that test. No more of them are made, so their test bounds the days that stay, and no longer the snapshots.
