# A transfer as two state machines

## The problem

The source's step was assigned in three files, each place in the middle of a transaction or a call. Only [the ending](one-outcome.md) could be tested without a catalog.
Each caller also had to know which of two records it must save.

## The design

`source.rs` and `destination.rs` each have one `apply(flock, now, event)`, which edits the job and its flock and returns effects. One function at each site stores all of that in one transaction.

| Choice | Why |
|---|---|
| Effects are catalog writes only | Work such as halting or fetching follows from the stored step. So a runner that takes over needs no list of actions that were under way |
| The source's enum keeps its stored names, and its data stays beside it | A move goes round several steps with the same rounds, and 0.7.0's jobs need no migration |
| The destination's enum follows from its stored facts | Launching and fetching overlap, and the source is told the facts. A stored copy could disagree with them |
| "Does any flock depend on this?" is an effect, answered by an event | It may read thousands of records, so only a closing job asks |

An error on the way: loading the last round and halting became two events, and the first overwrote what the second needed to tell whether the rounds had caught up. It was found by reading.

## The simulation

`rival_commands` and `restores` run whole sites. Each trial moves a new flock beside copies, snapshots, cancels at both sites, forced stops, cuts and failing nodes, and may promote it or restore either catalog.

It found a hang. A runner that outlived a restore kept its fencing number, and ended the run of a job that had no outcome in the backup. A restore now raises every run's number.

At first it caught one of the five [mutants](transfer-mutants.patch). Random cancels seldom fell just after the hand-over, and a wrong take-back was fenced before anyone looked.
With a cancel aimed there, and checks of who ends a job first and of where the flock is, seed 0 catches four. `unsevered` has not been shown to be caught.

| Mutant | Caught by |
|---|---|
| `stale`: the hand-over sends the round before | A block lacks its write |
| `refuse-taken`: a taken flock is reported as refused | Two writers |
| `late-cancel`: the source gives up after the hand-over | The flock is not where its move says |
| `own-outcome`: the destination shows its own part | It ends before its source |

## Size

Without tests, the rewritten files grew from 2,827 lines to 3,424. The aim was fewer. Events and effects each need a declaration and an arm, the forecast does more, and no behaviour was dropped.
