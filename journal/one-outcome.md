# One site decides how a job ends

## The problem

In 0.7.0 each site gave a transfer an outcome of its own, and letters tried to keep the two alike. Two cases showed them differing, and the README listed two more ways.
They had four causes:

- A destination that was cancelled, promoted or out of room recorded that as the outcome, while the source recorded something else.
- The source told its *intended* ending. That could still become `failed`, if its guests did not start again.
- A missing record was read as an answer: a copy that its source had forgotten was `done`, and a move with no record was `done` if the letter's term named the destination.
- A restored source went on with a job that its lost catalog had already decided.

There was also no way to say that a site is gone. Its promotions stalled for ever, and a copy to it pinned its data.

## Options

Only the last was built. The others are argued, or are switches in the model.

| Option | Result |
|---|---|
| Each site decides, and they reconcile later | The model finds two outcomes (`ShowsItsPart`). Reconciling would change an outcome that has been shown |
| The destination decides | A source could not end a job, or start its guests again, with the link cut |
| Refuse a cancel until the other site answers | A lost site's jobs would keep their holds and their places in the queue |
| A state `released` for a cancel at the destination | It says nothing that `unknown` with an `error` does not, and every client would have to learn it |
| **The source decides, and the destination shows its word or `unknown`** | Chosen |

The destination's record keeps how its *part* ended apart from the outcome. `Job<Incoming>` has no `conclude` or `finish`, so only `hear` gives it one.
`unknown` has no `ended` while the source can still be asked. Otherwise a client that waits for `ended` at both sites would see them differ just after a link heals.

## Restores and unpairing

Both *sever* a job. The transaction that learns of either only marks the jobs, and each runner winds its own up. Ending them all in that transaction would rewrite
every flock that is moving, and a restore edits a backup, where no guest can be started again.

Three first ideas were wrong:

- **Severing every job.** A site learns of a restore when a letter is refused, so the first copy after each restore would have ended `unknown`. A job that was never answered goes on.
- **Closing a severed transfer.** What is arriving may be all that is left of work that the restored source has lost, and a flock may be running on it. It goes on, and the source keeps its pin.
- **Showing the source's `done` at a restored destination.** That site may now lack the snapshot. It shows `unknown`.

`site unpair` without `--force` cancels each transfer in the ordinary way, so both sites get a true outcome, and a clone that is launched meanwhile makes it refuse.
Ending the pairing closes the connection that carries the answer. So a first call proves that the other site is there, and silence after the second counts as done.

## The model

`transfer/outcome_model.rs` drives the shipped rules on real job records. Messages are never removed, so each is lost, late and repeated.

| States | Promotions and unpairing | Source restored | Destination restored |
|---|--:|--:|--:|
| A copy | 4,296 | 9,750 | 2,404 |
| A move | 7,856 | 19,217 | 4,918 |

No two outcomes are ever shown, `done` at a destination means that it has everything, a taken flock is never taken back, and from every state fresh letters end the job.
Leaving out any of seven guards breaks one of these. It has one job and one restore, and none of the steps before the hand-over. It does not combine a restore with a promotion.

I expected the rules to hold with no letter refused for its epoch, and the first model had none. It found two ways for a flock to be both taken and taken back:

1. A destination refuses a move, is restored, gets the offer again and takes the flock. The source then hears the old refusal.
2. It takes the flock, is restored, and gets the first offer and an early withdrawal again. It reports a refusal that looks fresh.

So epochs are needed. The code checked them as a letter arrived. It now also checks them in the transaction that records a report.

## The cost

A move's destination shows `done` about a round trip later than before, and not at all while the link is cut. A transfer that is open at a restore ends `unknown`
even if all of it then arrives, so `job wait` fails where it used to succeed.
