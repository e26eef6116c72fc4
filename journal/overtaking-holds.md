# Collection overtakes old holds, and transfers reserve room

## The problem

A hold kept every chunk that was stamped or marked since it opened. A move that stalled on a full
destination therefore kept the very space that it needed: deleting another flock freed nothing, the
move could not be cancelled because guests depended on it, and nothing could end that. A killed import
did the same for an hour. The hold was this blunt because nobody knew what its owner relied on.

## Options

None of the rejected ones was built. They fell on paper or in the model.

| Option | Why not, or why |
|---|---|
| Nodes log which hold touched which chunk | Exact, but adds a durable log to the hot path, which repair and rebalancing would have to copy |
| Keep only what is stamped exactly at the hold's floor | Stamps merge by maximum, so a later writer hides the earlier one |
| The owner restarts at a fresh floor in every cycle | It stamps all that has arrived again each time, resends what was in flight, and never ends if cycles do not rest |
| Park the hold only while the transfer is stalled | A capped link is slow for hours without stalling |
| The walk stores a page, reads the generation, and only then asks about the children | Needs no second walk, but safety would rest on the order of calls in the most tuned code that we have |
| Mark from the arriving roots, ignore the floor, and look again before the commit | Chosen. Safety rests on one check in the commit, the same that a loss already needed |

## Transfers

A cycle walks arriving pins after the whole ones, and passes over absent pages. That needs the search
whose "no" is certain, because a fold on an arriving disk writes pages that exist nowhere else. Those
marks are kept apart from the rest, or absent chunks would count as a loss and pages with holes below
them would be resealed. The model loses a chunk without those marks, and also if they reseal.

What lies below a page that had not arrived may be swept while the transfer is told that it is there.
So an overtaken transfer walks again. Three things keep that cheap:

- Only a hold that was open before the previous cycle is overtaken, so short jobs never pay. The price
  is a third cycle for deleted data when a transfer begins between the two.
- Nodes stamp every write at the running cycle's bound or later. Without that, all 1.5 MB that a test
  stored between mark and sweep was deleted. I first put this in the store's `put`, which the site does
  not call, and only that test noticed.
- The second walk and a hand-over are not overtaken unless they stall. Otherwise cycles without rest
  would starve the commit, or add a whole walk to the guests' downtime.

With cycles running back to back, a 32 MiB copy ends with under 34 MiB on the link. The second walk's
cost on a terabyte has not been measured.

## Imports

An import builds from the bottom, so it has no root to mark from, and its client may be gone. Looking
again at the commit would be one API node asking for every chunk inside one request. Instead each
request pins its pages before it answers. A pin for each would be 200,000 records for 3 TB, so 32 pages
are listed in a page of the next level, and requests at one node share a catalog write. Each request
waits for that write. [Its cost](transport-cost.md#imports) was measured later.

Two details were not obvious. A voucher promises a stamp, so it now carries its floor and lapses at a
renewal. A branch is stamped at the renewed floor but sealed at the first, since its leaves may be
older: the model finds a transfer that trusts the bolder seal and loses the leaf.

## Folds

On a busy site some fold is always open, which made two cycles three. A fold trusts no seal, so the
bound is now two: stamps, which all holds lower, and seals, which decides whose marks are kept.

## Loss in the model

The model now loses every copy of a leaf or a chunk, and requires that a commit made after the site
has found out is whole. Raising the generation by two is exactly enough: one fewer fails. It found one
fault. A cycle recorded no loss while any damage was known, so a second hole under a newer seal stayed
vouched for. A cycle now records a loss unless the last one found the very same holes. The model does
not cover one chunk that is lost, repaired and lost again between two cycles. The scrub or the wipe
that drops its copies records that.

My first configuration ran for two minutes and never overtook anything that mattered, because every
node began with the root. A "sometimes" property showed it. Those runs now begin with only the leaf.

## Room

The old check compared link bytes with free space, which ignores both other moves and delta coding.
The source now also weighs its sample as it would be stored. A transfer first reserves its whole size,
which takes no round trip over the link. Only a newcomer that does not fit has anything measured: itself,
and then what each earlier transfer still lacks. Refining in the background instead would have cost
every move some link time beside its boot set, for a case that is rare.
