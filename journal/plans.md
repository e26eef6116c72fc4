# Plans: one job over many flocks

## The problem

No command acted on more than one flock. A model that played the operator needed a shell loop for a night, an evacuation and a failover.
In its failover 7 of 52 flocks failed at a standby that had said `ok`, and the loop started a stopped flock and a deleted one. A loop also dies with its client.

## The choice

A plan is a job with one record for each flock. It records ordinary moves, copies, promotions and launches, and follows them. So it has no say in where a flock
lives, and the models of the hand-over still cover it. The other options were judged on paper, not built:

| Option | Why not |
|---|---|
| A loop in the client | Nobody can follow or cancel it, and it cannot begin at night |
| Every flock's job at once, ordered by the queue | A cancel is 1,000 cancels, `after` needs a new kind of wait, and every flock is `moving` from the start |
| The flocks' states in the job's own record | Each step would rewrite all of them, and conflict with every other |
| A request id for each step | One more record a step. Storing the job's id in the flock's item, in the transaction that records the job, does the same |

- **Stopped flocks.** The hand-over decides whether a flock stays stopped, since it may be launched or stopped while its move queues.
- **Newcomers.** An evacuation must not end just as a flock appears. A last transaction that listed the flocks would conflict with every scheduled copy. So whatever gives
  a flock disks overwrites one mark without reading it, and the last transaction reads only that.
- **A failover** promotes a flock and records its launch in one transaction. One that lacks a quota or a network stays a copy, and loses nothing if its home returns.
- **Dry runs** count the flocks together, with the code of [the standby's check](standby.md). Each move's own estimate passes where their sum does not.

## Wrong guesses

A second model aimed 21 trials at the first build, and four found bugs. It found the last three below in the second. Each is now a case.

| Guess | What happened | Now |
|---|---|---|
| One question in 3 s shows whether a site is lost | One frozen link node let `--force` overrule a healthy site. A link node is passed over only after 3 s of silence | 16 overlapping questions in 8 s, and any yes refuses. A real failover pays those 8 s |
| The copy's home is the lost site, so the flock is too | It had been evacuated to a third site, whose running flock was fenced | Each other partner is asked for a later term first |
| "Deleted at home" lasts | `site unpair` dropped it with the schedule | The mark stays |
| Only the source's quota on jobs needs waiting for | The plan's own moves filled the destination's, and 4 of 6 failed | The destination puts a plan's offer off |
| Moves that pass their own dry runs pass together | Half failed on the destination's quota, or its room | The sums are checked |
| Beginning in order of priority is enough | 128 turns raced, and a `low` flock took the last of a quota from a `high` one | A priority waits until the one before is up, or for 10 s |
| A site knows which of its copies were displaced from it | After a failover it did not, so a flock that was failed over home again counted as away, and a later failback left it | The bulletin says so |

## Not built

Rehearsals on private networks, and plans on the web page and in the black-box checker. Guests that ignore the request to shut down each hold one of the site's
places for moves until their timeout, so 32 of them delay the rest.
