# Forecasting a pause from rates

## The problem

0.7.0 took a round's wall time for the next one's. That time also held any cut of the link, outage or queue, so guests that had written 11 MiB were slowed and their move failed.
A live move judged disks and memory apart, each against half of the bound, though neither crosses while the other does. Four cases showed this.

## The design

A round records its bytes, the time in which they crossed, and the time in which they were written.

- The source adds up only the intervals between two reports that show no stall and no queue. Bytes that crossed unseen are reckoned at the link's rate.
- Time in which the guests were slowed is divided by the factor of slowing, so the write rate is always that of full speed.
- The pause is the last round's crossing, plus what the backlog has beyond that round over the link's rate.
- Guests are slowed when their writes need more than 0.9 of the link. A move fails only if the rates say that it cannot get through. That the minute is over no longer suffices.
- A round with gaps can neither stop the guests nor fail the move.
- With `--live`, disks and memory take turns until both forecasts fit in 0.9 of the bound at once.

## Options

None of these was built. `transfer/source_tests.rs` drives the design with a made-up link and guest.

| Option | Why not |
|---|---|
| Backlog over link rate, and nothing else | It has no fixed costs, so an idle flock would be stopped for a bound under one round trip |
| A backlog smaller than the last round | A guest that rewrites 10 s of data during a round of 1,000 s seems to need a hundredth of the link, and would be stopped for 10 s on a forecast of 0.1 |
| Subtracting the cut from the round's time | The next round carries what was written in the cut, and would seem to grow. It needs its own writing time |
| Slowing by less than half | While writes outrun the link, the guests lose the least time in all with the hardest brake |
| Lifting the brake during a cut | For the case's guest, each second of that adds three seconds of slowing |
| Timing rounds at the destination | It would survive the source's outage, but not its own, and leaves out the cut and the round trips |

## How hard to slow

The first design kept 0.7.0's half speed. Three cases then passed. The fourth, whose guest needs about 1.55 of the link and meets a cut of 5 s, got through in two runs of three,
after 46 and 47 s of its 58. Rounds shrink by only a quarter at that speed, so a better forecast could not help.

The factor is now the least of 2, 3 and 4 that is forecast to clear the backlog in 20 s. That case then passed in one run of one, at a load of 300, and took 45 s with its set-up.
The price is that a guest's writes can fall to a quarter.

## What is left

A cut uses up the minute of slowing like any other time, so a long one still fails the move of guests that do outrun the link.
A cut that is too short to stall the job counts as a slow link. So does any within a round of memory.
