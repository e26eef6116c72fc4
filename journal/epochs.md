# Fencing an old catalog

## The problem

Voters that had been given up could return cut off from the restored site, or never stop, and confirm changes. With a host and two storage
nodes they confirmed flushes too. Three cases showed it. A fourth showed that the clock, which ordered restores, let an earlier one overrule a later.
Work had to go on with any two storage nodes down, or a rack and one more, so a plain majority would not do for sites of three or four.

## Who must vouch

Times are medians for reading and writing one record, in `examples/load.rs` with 300 storage nodes among 500, on an idle 32-core EPYC VM.
The three runs of each were alternated. The second row is the shipped code with `ENOUGH` raised above 300.

| Option | Commit, ms | 200 writers, a second | Verdict |
|---|---|---|---|
| Nobody | 2.3, 2.4, 1.8 | 11,644, 11,360, 12,629 | The bug |
| A majority, at each commit | 5.8, 5.8, 6.6 (worst 50) | 8,423, 9,037, 7,989 | Grows with the site |
| A majority, but no more than 16 across racks | 3.1, 2.6, 2.6 (worst 8.6) | 10,971, 13,431, 10,870 | **Chosen.** A large site's restore must reach nearly all nodes, which its flocks needed anyway |
| Any two | not built | | Every journal would be a quorum, which is neat. But a rack of two that is wrongly called lost would serve |
| The leader's heartbeats, as a lease | not built | | Free, but commits would rest on a clock. A segment listed just after the cut would then take flushes |

The round comes before the entry is logged, so that a refused commit is known not to have happened. Commits that wait together share one.

## Flushes

A journal's three nodes meet every restore only in a site of five or fewer. Asking more nodes at each flush would slow every guest, so the
host holds a lease of 6 s, and a restore that missed two nodes waits it out. The host asks the storage nodes itself, since writes must go on
with the catalog down. The flush path gains a look at the clock, and was not timed. With seven nodes, 0.7.0 confirmed 238 flushes in the 15 s after
a restore, and this confirms none. The clockless guard stays: a restored flock waits for all storage nodes but one.

## What the model found

`crates/catalog/src/epoch/model.rs` has five searches of 0.2 to 10.4 million states, and two ignored ones of 22.7 and 41.6 million.
Each of twelve guards is shown to be needed. Three of my guesses were wrong:

- **Lost nodes simply count.** Two restores can both count the same two dead nodes of five, each with one other survivor. Both words are true, and both catalogs serve.
  So a restore must also hear from most of the nodes that are not lost.
- **A name is enough for the restore's last step.** A node wiped between the promise and the new roster let a concurrent restore finish. That step now goes by keys.
- **A true `--lost` is always safe.** A lost or wiped node may be the only one in reach that knew a newer roster or promise. While lost nodes count as fenced, that stays.
  The model excuses exactly that, as `was_blind`. To shrink it, nodes of every role keep the roster, and such a restore skips seven epochs.

## What failed

- **Vouching only once the roster is stored.** An upgraded node whose `--dir` is on a full disk could then never make room. Only the end of a change of roster needs it stored.
- **Counting a node from its join.** Joining the first storage node without starting it would block the next join. A node enters once it has run.
- **A restore that waits for stopped nodes.** The manual of 0.7.0 stops the nodes first, so such a restore succeeded, and its node fenced the others when it started. If they started first, the old catalog went on confirming, and all that was dropped unreported. Now it is refused.
  With no clock it cannot tell whether a restore that it then hears of is earlier or later, so it gives up. Until it starts, the old catalog can still confirm.
- **The first cases passed for nothing.** The firewall cut nodes, and not the `site restore` command. And once storage nodes voted, a rack with one voter could elect nobody.
- **Refused commits ended as "may have been made",** since the client's deadline fell inside a try. The leader now refuses at once while it is short, and the client begins no try in its last second.

## The number

Counters must stay below 2^53, and 0.7.0's are near 2^50.7. Epochs start at 2^51, 2^40 apart, with 38 random bits so that a backup which is rebuilt twice from nothing
gets two. Any two are far enough apart for a voter to tell a restore from failed campaigns, which deleted the guess about close restores.

## The price

A site that loses most of its storage nodes, or its only one, takes no change until `site recover --lost`. Letting `node remove --force` through would let an old
catalog remove the very nodes that fence it.
