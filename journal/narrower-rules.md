# Narrower rules

[`protect` asks](repeating-a-command.md) before new keep rules delete snapshots. Three cases got past the question, each by a site
that the home had not counted: a former standby that the flock then moved to, a standby that had the only history, and one behind a cut link.

## Options

| Option | Why not, or why |
|---|---|
| Mend the two excuses for not asking the standby | It leaves the move |
| Count at every site that has ever held the flock | It closes all three. But a lost third site makes every narrowing ask, and rules also change with no command: a promotion overrules the old home's later rules, and a flock takes its project's |
| Each site checks whenever it becomes the home or the standby | That needs a step in every transaction that can change a term |
| **A plan names the sites where its deletions were agreed. Any other site spares what it would lose, as it takes the plan in** | Chosen. A plan is stored in two places, by the home and by a site that hears of it, and no site prunes by a plan that it has not stored |

The second option's gap was reasoned first and then shown: `loss-promotion-prunes-what-old-homes-later-rules-kept` fails on the code from before.

A spared snapshot stops being the schedule's, like those that `--off` leaves, and `prune` or `rm` deletes it. So a miscount now costs room, and no history.

**A first try spared too few.** It took only those that the new rules did not keep at that moment. Of seven snapshots under `--keep-last 2`, five were spared,
and the move's case still lost one, which the next snapshot displaced. The old rules would have kept it for 28 more. Now a site that nobody counted spares all that it has.

**The second try compared only the keep rules.** A flock that came to a project with the same `--keep-last` and a shorter interval lost days in seconds, which a tester (a model) showed.
A shorter interval that no command gave this flock now counts as narrower.

An agreement is dropped by default: only a command writes it, for the sites that it counted, and carries it on while the rules keep no less and the site is still the home or the standby.
Without that, a change of priority behind a cut link would have undone a `--yes`.

**Rules that 0.9.0 narrowed** were stored with nothing spared. So a site that had no part in them [looks again](bugs/loss-move-prunes-by-rules-that-last-release-narrowed.md) when it becomes the home.

## An agreement says what was agreed

`agreed` was a set of sites, and a site in it skipped every check. Two paths put a site there that nobody had counted: [a shorter interval](bugs/loss-shorter-interval-agrees-to-narrower-rules-for-lost-home.md), and a standby that the home believed had never held the flock.
Both rest on the home's idea of the other site, which is wrong after a promotion or a restore.

| Option | Verdict |
|---|---|
| Count at the standby for every shorter interval | Not built. `--every` would need `--yes` whenever the link is down |
| A second set, of sites that agreed to a shorter interval | Not built. A site that still has an hour would lose its history to a change from a minute to 30 s |
| Give a new standby no agreement | Not built. Its first copy can be whole before it stores the plan, and would then be spared for good |
| **Store the home's assumption, and let the site check it** | Chosen. `Hastened` has the interval that was shortened, and `Since` the last snapshot before the plan. Only `Counted` skips the check |

The sets that 0.10.0 stored may hold such a site, so they are not read. A standby that has yet to hear of a `--yes` at the upgrade keeps its snapshots.
