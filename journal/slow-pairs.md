# Slow pairs of link nodes

## The problem

On [565 machines](six-hundred-machines.md#fill-39-and-two-wrong-guesses) the pacer held a 10 Gbit/s link at 450 to 700 MB/s. It probed
one pair of link nodes, and took that pair's queue for the link's. Plain TCP carried from 28 to 106 MB/s a pair.

## Options

| | |
|---|---|
| Allow a longer queue | [Built](six-hundred-machines/longer-queue.patch), and no faster |
| A pacer for each pair | Not built. Thirty pacers would each aim for the same queue on one link, and none would know the site's rate, which the cap and the order of jobs need |
| **One rate for the link, and a window for each pair** | Chosen |

A queue on the shared link delays every pair, so the least round trip of all is the link's. Each link node that holds credit probes its
partner 40 times a second. What it has over the least, after allowing for a longer route, is its own queue. Above 20 ms it takes
less credit. The pacer subtracts its own pair's queue from what it reads.

## What else was in the way

- **BBR.** The machines' default kept a connection at 6 to 25 MB/s. My guess is that it learns a low rate while a connection is short
  of data, and ours mostly are. CUBIC had no such trouble. [Installing](../docs/installing.md#on-real-machines) now asks for it.
- **Credit that did not cover the site's own waits.** A piece holds credit while it [waits for company](calls-on-a-beat.md) in calls at both
  sites. The slack now grows with those waits.

## Result

A steady 552 MB/s of 5 Gbit/s with 9 link nodes a site, or 88%, and 1,000 to 1,100 MB/s of 10 Gbit/s with 32. Pieces then waited for the source's
processors, not its gate: a node of four cores codes 45 to 50 MB/s at level 9. The three changes were not measured apart.
