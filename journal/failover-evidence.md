# What a failover may take

Three bugs had one shape: a failover acted on a silence that was old, was its own node's, or was another site's than the operator had given up.
The options below were reasoned through, and built only where that is said, or chosen.

## Is the named site down?

| Option | Verdict |
|---|---|
| Ask for 8 s before each promotion | Flocks begin 128 at a time, so 1,000 would wait 64 s in all |
| Keep the finding for some seconds, and then ask for 8 s again | The failover would stand still for much of its time, and still act on an old finding |
| A short question before each promotion | A slow site that has returned passes for a dead one |
| **Ask twice a second for as long as the failover needs to know** | Chosen. The last 8 s are always at hand, so a promotion waits for nothing |

The watcher reads its own catalog beside each question. A gap of over 2 s between two such answers starts the 8 s again, which covers a node that was
paused or cut off. The promotion's transaction checks the finding once more as its last step. The node that admitted the failover runs it, so that the
watch goes on unbroken.

A site that returns within about half a second and a round trip of a promotion is still overruled. So is one that is alive behind a cut link. No question
can rule those out, and the later writes are kept as `fenced-…`.

## May a silent third site have the flock?

This section and the next are superseded by [the list of sites](list-of-sites.md).

From the standby, "east died while north was down" looks exactly like "we were cut off, and east evacuated to north". So silence proves nothing of a site
that east could reach.

| Option | Verdict |
|---|---|
| A move to a third site first tells the standby | An evacuation must work while the standby is down, and then the standby has heard nothing |
| Every paired site must answer | Safe, but a site that the lost one was never paired with would hold up a disaster's recovery |
| Store each partner's pairings in the catalog | A standby that was down while the other two were paired would trust the old list |
| Each link node keeps a call open to each partner, which answers at a change | Built, and taken out. An open call is probed, so an idle link never fell quiet, and the tests that count its bytes timed out |
| Partners tell of each pairing, and a link node trusts the record once it has asked for itself | Built first. It missed a pairing that was made, and used, while a running standby was cut off |
| An age limit on that record | A failover comes minutes after the loss, so the exception would hold only in tests. Renewing it would keep an idle link busy |
| A promotion does not fence a site that it never named | Both sites write until they meet, and then the standby's writes are the ones to go |
| The source refuses a pairing that its flock's holders have not heard of | It also refuses a move to a new site that the lost standby was never paired with, where hearing would have changed nothing |
| **The destination refuses a pairing that its partners have not heard of** | Chosen. What a site has told becomes a promise, which holds through any cut |

A standby sees the same silence whether an unrelated north is down, or has been paired with east and taken the flock. So one of three things must give: the
failover beside an unrelated outage, the single writer, or that move. The move is the only one whose refusal leaves the flock running. The standby now
rules a site out only if every site that is joined to it has made the promise. The record counts within one pairing and one epoch.

Two guesses were wrong, as a tester (a model) showed. Copies need the guard too, since one can be promoted by force. And a site that is given up with
`site unpair --force` while it is down is promised nothing more, and does not know. So a link node still rules nobody out until it has reached the lost site itself.

### A promise about each flock

That promise was too coarse both ways. It held up moves for partners that had never held the flock, and it said nothing of a partner's partners, so failovers waited for them.

Now sites pass on all pairings that they hear of, and a cargo names the flock's holders and the pairings that its source knows. The destination refuses only if one of those holders is its partner,
and could rule it out by what it has been told. A test checks that for every set of pairings among five sites. The standby in turn relies on the promise only for a flock that the lost site sent there, since
a home may not know of a copy of a copy.

I first meant to add a flock's earlier homes to the destination's own circle. That would have refused moves along old pairings too, whenever a far holder was down.

A source [counts a site as a holder](bugs/loss-failover-takes-flock-whose-first-copy-came-unheard.md) from its first offer, since it may never hear that the copy came.

### What no design gives

West holds a copy, and hears nothing from east or north. Either both are down and were never paired, or west is cut off, and they have been paired and have moved the flock. West's records and messages are the same in both.
So it fails over in both or in neither. If in neither, every failover waits for every unrelated site. If in both, a single writer needs north to refuse that move. No lease helps, since a failover can come at any time after the last contact.

If the operator tells north that west is gone for good, north must stop refusing, or a lost standby would bind it for ever. West cannot hear of that either, so [a failover there afterwards](bugs/loss-standby-that-was-given-up-fails-over-flock-of-third-site.md) makes a second writer.

## Two failovers at once

Each site asked the other, saw a copy, and promoted. A claim stored with the flock would need clearing after every way in which a plan can end. The plan's
item is such a claim already: it is stored before the site asks, and ends after any promotion. So each site asks for the other's open item, and trades terms afterwards.
If both see a rival, the one whose name sorts later gives up. The other must still wait for that, since its rival may have asked before it began.
