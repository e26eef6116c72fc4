# Three tests that fail on a starved machine

**Problem.** `killed_receivers_resend_nothing_confirmed` and two seeds of the checker had each failed [under load](starved-cases.md), and no record was kept.
All runs here are of 0.9.0, on 32 cores that others kept at a load of 140 to 300. No limit, workload or seed was changed.

## Seed 5 runs out of time

It failed again at the first try, at a load of about 270, and this time the record was read. No promise was broken. Eight kinds of fault were not dealt within its 480 s.

One fault, `two down`, held west for 385 s. It waits for a move of 2 MB, which took 278 s. I suspected a stall. But the job's reports show none that no fault explains:
east was restarted or lost nodes throughout, the link was cut 13 times, and between those the job went on. Everything was slow. The median `job show` took 1.6 s.

That run shared a session with a compiler, as the checker did with the Rust tests in the old CI, and Linux shares processors by session.
In [the queue](one-queue.md) it has a session of its own. There it passed in 385 s, at a load of about 175. That is one run each, at different loads.

Two faults of the product showed on the way, and neither is fixed:

- While it ran, the copy made about 70 kB/s on a link of 100 Mbit/s. A starved node may take its own delays for a queue on the link. That was not shown.
- When another node took the job over, `bytes_remaining` went back from 0 to its first value for a few seconds.

## Seed 1 has too many chunks cross

It counted 607 for 534, and allows a tenth more beside those that the product counts as repeats. [This script](unsteady-tests/stalled-keepers.py) has one guest read an arriving disk of about 1,550 chunks,
and pauses some of the destination's five nodes for 1.8 s:

| Paused | Extra chunks, in four runs | Of those, not counted as repeats |
|---|---|---|
| None | 0, 0, 0, 81 | 0, 0, 0, 42 |
| Two nodes that only store | 2, 7, 22, 35 | 2, 7, 22, 35 |
| One link node | 0, 10, 11, 35 | 0, 5, 11, 4 |
| All | 0, 0, 0, 31 | 0, 0, 0, 23 |

The 81 came with no pause of mine, on a machine that stalls nodes by itself.

**Cause.** One storage node keeps a chunk's claim. After 0.3 s of its silence a guest's read goes to the next owner, which knows of no claim, and so fetches a chunk that bulk has on its way.
So a stall repeats a share of what is in flight, however small the transfer is. The trial has only 534 chunks, and two such stalls can pass a tenth of those.
P6 allows repeats of unconfirmed chunks after a stall, and [the open case](bugs/promise-guest-reads-cross-twice.md) has the same root.

**Not fixed.** Claims at two owners should close it, and would double bulk's calls for them. That cost cannot be measured on a loaded machine. Waiting longer would hold guests' reads behind a paused node.

## Killed receivers

The test allows 1.225 times the minimum. [Four copies like its own](unsteady-tests/killed-receivers.py) took 1.10, 1.11, 1.12 and 1.15. In 12 kills:

| At a kill | Usually | At most |
|---|--:|--:|
| The time that a piece waits for storage, as a mean since the node's start | 0.02 s | 0.04 s |
| Asked for and not yet stored | 0.5 MB | 3.5 MB |
| The window of credit | 0.65 MB | 3.2 MB |
| Crossed after the kill, having been sent before it | 0.2 MB | 0.9 MB |

So [slow stores](bugs/flaky-killed-receiver-loses-what-a-stalled-disk-has-not-stored.md) are one cause, and there is a second. With quick stores, the window grew to five times its usual size, and the worst of the four copies was that one.
A window has up to 0.6 s of slack for a source that is slow to answer, as a starved one is. Each restart also costs about 0.4 MB of handshakes, so those take 1.6 MB of the 5.4 that the test allows.

**Not fixed.** What a kill loses is the link's rate times the time from asking to storing. The test's 1 MB a kill is 0.27 s, and a product that held to that on slower nodes would leave the link idle.
None of those bytes were confirmed, so the promise holds. The test now runs on reserved cores. Fewer handshakes after a restart would widen its margin, and were not tried.
