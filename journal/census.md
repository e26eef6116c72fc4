# How a site may become a flock's home after a restore

## The problem

A restored site went on as its former self. It answered letters meant for the lost catalog, resumed the moves in its backup, and believed
partners that had been restored too. Each fix added a special case: hearsay, relayed letters, `RestoredMove`, `MayPredate`, `trace_refused`.
Two cases still gave two writers with no `--force`, and the model passed only with two excuses and a narrowed property.

## The decision

1. **Letters name both sites' epochs** (`partner.rs`). The transaction that records a new epoch severs the moves between the two.
2. **One census decides every claim** (`census.rs`): a restored home's, a severed source's, and a plain `promote`. It also says when a
   `promote --force` is done. It has two rounds, which must agree.
3. **Nothing is relayed.** An answer can only name more sites to ask, and an unpaired one blocks.

## The options

Only the chosen ones were built. The others were reasoned, or are the model's removed guards.

| Question | Option | Outcome |
|---|---|---|
| Which epoch is the partner's present one? | Adopt any that is not known to have ended | Lost. After two restores, a late letter of the first would end the second for good |
| | Call the sender back | Lost. It fails on a link that dials one way |
| | Compare and set, with the new epoch read after the old | Chosen |
| Whom must a claim hear? | Every site that a chain of pairings leads to | Lost. With no relays, a hub's spokes would all have to be paired |
| | Carry the set of former homes, and refuse a copy to a site not paired with them all | Lost. It refuses copies that work today, and stored flocks have no such set |
| | The partners, the homes that they name, and the partners of any site that may have forgotten | Chosen. It needs no migration |
| How do two claims exclude each other? | A flag that each sees | Lost. A plain `promote` would need a job to clear it, and rivals a tie-break |
| | Every question voids the asked site's census | Lost. A stalled job would write at every partner once a second, and could starve another |
| | Only the second round does | Chosen |
| Who gets a flock whose hand-over was severed? | The site that the latest term names | Lost. Its backup may hold a much older state, or none |
| | The source, unless the destination still has it | Chosen |
| When does a restored home give way? | As soon as a partner says that it is the home | Lost. That partner may have been overruled, which leaves no home |
| | Once every partner has answered | Chosen. A lost third site now delays this too |

## What the model found

`crates/flock/tests/restore_model.rs` drives `census.rs`, `handover.rs` and `Partner`. It was written before the jobs. My first rules were wrong five times:

| Wrong guess | What happened |
|---|---|
| A partner whose epoch the backup knows has recovered | Its old hosts still wrote while a claim went through |
| A restored home can ignore the terms that it is told | A later `promote --force` there lost to an earlier one that it had been told of |
| A promotion's job need only look at other sites | It was `done` while its own site, overruled, still wrote |
| The second round can simply equal the first | It leaves the asker's name, so each first census failed |
| A severed source can go by its present term | It had learnt the next site's hand-over, and two sources waited for each other for good |

Its 16 searches have 1.1 million states in all. Each of 17 guards, when removed, breaks a property in one of them.
`handover_model.rs` caught a sixth mistake: I had let even a live site pass over a hand-over to itself, which kept an overruled home writing.

The model does not drive the transactions themselves. It leaves out `site unpair`, a source that had heard that the flock was taken, and a node that reports a pairing late.

## What it costs, and what stays

- A claim takes three round trips where it took one. Each letter reads two more records.
- A promotion fences a home that is not paired with the promoted site only [by way of another holder](standby.md#copies-converge). Its job waits for a pairing all the same.
- A restored site learns of later pairings from most of the backup's nodes, and from the newer ones that those can reach. If only some other node knew, the flock is stopped again when that node reports.

[Hearsay](hearsay.md) and [the canvass](canvass.md) describe what this replaced. Their code is in commit 4d407d2.
