# Copies back during an evacuation

## The problem

A flock that arrived had no cut on record at its new home, so its schedule cut it and copied it back at once. [In a starved run](where-the-time-goes.md) 50 copies and 25 cuts ran beside the 32 moves.
Yet the old home had just kept the very state that moved. And no flock may be without a fresh copy at the site where it does not run, whichever site dies meanwhile.

## Options

| Option | Outcome |
|---|---|
| Put copies back off while moves are queued | Not built. The first flocks would go unprotected for the whole evacuation, and they are the most urgent |
| A fixed head start, as after a promotion | Not built. It adds to the copy's age on a short schedule, and saves nothing on a long one |
| **Count the move's snapshot as its interval's cut** | Chosen, among many schedules and if the standby has that snapshot |

The next cut then comes when it would have at the old home, since a flock's intervals have the same phase at both. So no copy grows older than on any other day, and the evacuation adds no copies of its own.
Schedules that fall due meanwhile still compete with the moves. That is the price of the promise.

## Figures

None. It saves at most one cut and copy for each flock, by the rule itself, which a unit test checks.

Two cases now kill the source, or the destination, half way through an evacuation of twelve flocks on schedules of 3 s. Copies went both ways while moves were queued, and the disks at the other site had every write that had been copied.
