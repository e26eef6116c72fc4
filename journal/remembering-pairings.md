# How a restore learns of the pairings that its backup lacks

## The problem

[The census](census.md) is safe only if a restored site knows all its partners. Its model assumes that: one step reports every pairing, and nothing is ever unpaired.
The product relied on whichever nodes had happened to see a pairing. Cases aimed at that difference made two writers with no `promote --force` in three ways,
and stopped a running flock in a fourth.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Rely on the restore's quorum as it is | Tried first, in a case. The node that saw the pairing answered the restore, and died before it reported |
| Wait for every node's report | One dead host would stop every flock |
| Drop the backup's record of gone sites | Safe, but every restore would wait for every site that was ever retired |
| A round of its own for pairings, and another at a restore | It would repeat the roster's rules, with its changes of members |
| **Keep the names in the roster** | Chosen. Every restore already finds the newest roster, and its versions order a pairing against an unpairing |

A pairing is a change of roster with the same members, and `site pair` waits for the leader to end it, which it looks to every 250 ms in a small site.
The nodes' own lists stay, for pairings that earlier releases made.

## A lost site may have passed the flock on

A flock moves from east to west to north, which east is not paired with. West is lost, east is restored to before the first move, and `site unpair east west --force` is given.
East then took the flock back beside north, and both confirmed writes. Nothing that east can reach knows of north.

| Option | Result |
|---|---|
| Say in the manual that the unpairing vouches for this too | The first choice, and wrong: it left two writers with no `promote --force` |
| Refuse a move to a site that an earlier home is not paired with | Not built. It forbids chains, and does nothing for flocks that have moved already |
| **Ask for `promote --force` once a site that had to answer is given up** | Chosen. It costs a command for each flock, even with only two sites, since east cannot know that there was no third |

The same goes for `site pair --replace`, and for a source that would take back a severed hand-over from a lost destination. Neither has a case of its own.
The lost site itself, known by its certificate, lifts the refusal if it is paired again. A rebuilt one does not.

## A name is not a site

The first record of lost sites was in the catalog alone, keyed by name, and no site told another of it. Three cases then made two writers:
a restore forgot that a site was given up and believed the rebuilt one; a restored partner left out a site that it had given up; and a plain `promote` did not look at the record at all.

| Option | Result |
|---|---|
| Put each giving-up in the roster, and have `site unpair --force` wait for that | Not built. It misses a site that was unpaired in peace and rebuilt later, or that only a third site saw rebuilt |
| Name homes by authority in every term | Not built. Stored terms have none, and a site that forgot the flock has no term to show |
| **Keep every pairing for good, by authority, in the roster** | Chosen. Only a pairing has to be durable. A restore that forgets a giving-up just waits for that site again, and pairing another authority under the name gives it up |

Each reply to a census carries that list, and the asking site works out which of them it cannot ask. A restore marks those that were paired in the time that it forgot, so a site that was lost before the backup costs nothing.
`LostSite` and `ReplacedSite` went. The model has no unpairing, so the cases are the test.

It errs towards `--force`: once a restored site has lost a partner of its forgotten time, no plain `promote` that must ask it goes through, even for a flock that is newer than the loss.

I thought that what was left needed two sites lost. [It needed one](bugs/loss-copy-of-a-copy-takes-rebuilt-site-for-its-home.md), so authorities now travel with terms.
